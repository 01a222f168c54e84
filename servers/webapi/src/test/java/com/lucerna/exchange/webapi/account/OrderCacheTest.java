package com.lucerna.exchange.webapi.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.webapi.account.RecentCancels.CancelKey;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The caches of closed orders and cancels keep the latest entries that fit in their bytes, whatever the number of accounts. */
class OrderCacheTest {
    private static final int MAX_BYTES = 100_000;
    private static final int ORDER_COUNT = 10_000;

    private final MemoryBudget memory = new MemoryBudget(1 << 20, () -> 0);
    private final ClosedOrders closedOrders = new ClosedOrders(MAX_BYTES, memory);
    private long nowMs = 1_000_000;
    private final CancelSuccesses cancels = new CancelSuccesses(MAX_BYTES, memory, () -> nowMs);

    @Test
    void keepsTheLatestClosedOrdersOfAllAccounts() {
        for (int id = 1; id <= ORDER_COUNT; id++) {
            addClosedOrder(id, id, "c".repeat(30) + id);
        }

        long[] keptIds = LongStream.rangeClosed(1, ORDER_COUNT)
                .filter(id -> closedOrders.findOrder((int) id, id, "").isPresent())
                .toArray();

        assertThat(keptIds.length).isBetween(MAX_BYTES / 400, MAX_BYTES / 200);
        assertThat(keptIds[0]).isEqualTo(ORDER_COUNT - keptIds.length + 1L);
        assertThat(closedOrders.findOrder(ORDER_COUNT, 0, "c".repeat(30) + ORDER_COUNT))
                .isPresent();
        assertThat(closedOrders.findOrder(1, 0, "c".repeat(30) + 1)).isEmpty();
    }

    @Test
    void growsOnlyAsFarAsTheGatewaysBudgetAllows() {
        var cache = new RecordCache(Long.BYTES, Integer.MAX_VALUE, memory);
        for (int key = 1; key <= ORDER_COUNT; key++) {
            cache.addRecord(key).putLong(0, key);
        }
        addClosedOrder(7, 1, "a");

        assertThat(memory.getUsedBytes()).isBetween(memory.getLimitBytes() / 4, memory.getLimitBytes() / 2);
        assertThat(cache.findRecord(1)).isNull();
        assertThat(cache.findRecord(ORDER_COUNT).getLong(0)).isEqualTo(ORDER_COUNT);
        assertThat(closedOrders.findOrder(7, 1, "")).isEmpty();
    }

    @Test
    void showsAClosedOrderOnlyToItsAccount() {
        addClosedOrder(7, 1, "a");
        addClosedOrder(7, 2, "a");
        addClosedOrder(8, 3, "a");

        assertThat(closedOrders.findOrder(7, 0, "a").map(OrderState::orderId)).contains(2L);
        assertThat(closedOrders.findOrder(7, 3, "")).isEmpty();
        assertThat(closedOrders.findOrder(9, 0, "a")).isEmpty();
    }

    @Test
    void keepsTheLatestCancelsOfAllKeysForTheRetention() {
        for (int id = 1; id <= ORDER_COUNT; id++) {
            cancels.addSuccess(id, createCall(id), CancelSuccesses.createResult(id, 1, 2, 3));
        }

        assertThat(LongStream.rangeClosed(1, ORDER_COUNT)
                        .filter(cancels::hasCancelled)
                        .count())
                .isBetween(MAX_BYTES / 300L, MAX_BYTES / 100L);
        assertThat(cancels.findSuccess(ORDER_COUNT, createCall(ORDER_COUNT)).map(CommandResult::orderId))
                .contains((long) ORDER_COUNT);
        assertThat(cancels.findSuccess(ORDER_COUNT - 1, createCall(ORDER_COUNT)))
                .isEmpty();
        assertThat(cancels.findSuccess(1, createCall(1))).isEmpty();

        nowMs += 12_001;

        assertThat(cancels.findSuccess(ORDER_COUNT, createCall(ORDER_COUNT))).isEmpty();
        assertThat(cancels.hasCancelled(ORDER_COUNT)).isFalse();
    }

    private static CancelKey createCall(long orderId) {
        return new CancelKey(new Parameters(Map.of("signature", "abc", "timestamp", "1000000")), orderId, "");
    }

    private void addClosedOrder(int accountId, long orderId, String clientOrderId) {
        OrderEventEncoder event = new MessageWriter()
                .begin(new OrderEventEncoder())
                .orderId(orderId)
                .status(OrderStatus.CANCELLED)
                .clientOrderId(clientOrderId);
        closedOrders.addOrder(
                accountId,
                Messages.wrapDecoder(new OrderEventDecoder(), event.buffer(), 0),
                MessageWriter.getMessageLength(event));
    }
}
