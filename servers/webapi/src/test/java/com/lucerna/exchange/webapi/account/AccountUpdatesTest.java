package com.lucerna.exchange.webapi.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.webapi.call.Json;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AccountUpdatesTest {
    private final List<String> events = new ArrayList<>();
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<Long> delaysMs = new ArrayList<>();
    private final AccountUpdates updates = new AccountUpdates(
            "USDT",
            (fields, _) -> events.add(fields.get("m").asString() + " " + fields.findValuesAsString("pa") + " "
                    + fields.at("/B/0/wb").asString()));

    @BeforeEach
    void setScheduler() {
        updates.setScheduler((task, delayMs) -> {
            tasks.add(task);
            delaysMs.add(delayMs);
        });
    }

    @Test
    void mergesABurstIntoTheLatestStateOfEachMarket() {
        addPosition(1, "MARGIN_TRANSFER", 0);
        addPosition(1, "ORDER", 1);
        addPosition(2, "ORDER", 2);
        addPosition(1, "MARGIN_TRANSFER", 3);
        tasks.remove().run();

        assertThat(events).containsExactly("ORDER [3, 2] 0.000003");
    }

    @Test
    void spacesConsecutiveBursts() {
        addPosition(1, "ORDER", 1);
        tasks.remove().run();
        addPosition(1, "MARGIN_TRANSFER", 2);
        assertThat(events).hasSize(1);

        tasks.remove().run();
        tasks.remove().run();

        assertThat(events).containsExactly("ORDER [1] 0.000001", "MARGIN_TRANSFER [2] 0.000002");
        assertThat(delaysMs).containsExactly(2L, 50L, 50L);
        assertThat(tasks).isEmpty();
    }

    @Test
    void publishesEarlierPositionsBeforeAChangeOfCash() {
        addPosition(1, "ORDER", 1);
        updates.publishBalance(new AccountUpdates.Balance("DEPOSIT", 9, 0, 8, 0), Map.of());
        tasks.remove().run();

        assertThat(events).containsExactly("ORDER [1] 0.000001", "DEPOSIT [] 0.000009");
    }

    /** No task runs between these events, so a client can get them in one socket read. */
    @Test
    void startsTheLastReadOfALiquidationWithTheClosedPosition() {
        for (long size : new long[] {4, 0}) {
            addPosition(1, "ORDER", size);
            updates.publishBalance(new AccountUpdates.Balance("INSURANCE_CLEAR", 0, 0, 1, 0), Map.of());
        }
        List<String> lastRead = List.copyOf(events);
        while (!tasks.isEmpty()) {
            events.clear();
            tasks.remove().run();
            lastRead = events.isEmpty() ? lastRead : List.copyOf(events);
        }

        assertThat(lastRead.getFirst()).as("first event of the last read").contains("[0]");
    }

    @Test
    void repeatsThePositionsOfAFundingInSeveralMarketsWithTheLatestCash() {
        for (int marketId = 1; marketId <= 3; marketId++) {
            updates.publishBalance(
                    new AccountUpdates.Balance("FUNDING_FEE", marketId, 0, 1, 0),
                    Map.of(marketId, Json.createObject().put("pa", Integer.toString(marketId))));
        }
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }

        assertThat(events)
                .containsExactly(
                        "FUNDING_FEE [1] 0.000001",
                        "FUNDING_FEE [2] 0.000002",
                        "FUNDING_FEE [3] 0.000003",
                        "ADJUSTMENT [2, 3] 0.000003");
    }

    /** {@code value} is both the position's size and the cash. */
    private void addPosition(int marketId, String reason, long value) {
        updates.addPosition(
                marketId,
                Json.createObject().put("pa", Long.toString(value)),
                new AccountUpdates.Balance(reason, value, 0, 0, 0));
    }
}
