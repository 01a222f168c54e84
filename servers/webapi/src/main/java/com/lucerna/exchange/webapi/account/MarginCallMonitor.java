package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.market.MarginBrackets;
import com.lucerna.exchange.webapi.market.Market;
import com.lucerna.exchange.webapi.market.MarketCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Publishes {@code MARGIN_CALL} while a maintenance margin is at least 80% of the equity that backs it. Every value comes from a
 * read of the account, which is repeated only after a change of its cash, positions or tiers, or once the marks have moved far enough.
 */
final class MarginCallMonitor {
    static final long CHECK_PERIOD_MS = 1_000;
    static final long REPEAT_PERIOD_MS = 60_000;

    /** The positions that share an equity: all those in cross margin, or an isolated one. */
    private record Pool(AccountState.Margin margin, long maintenanceMargin, List<AccountState.Position> positions) {
        /** Returns the loss of equity at which the margin call starts. */
        long computeHeadroom() {
            return margin.equity() - maintenanceMargin - maintenanceMargin / 4;
        }
    }

    private record Reading(List<Pool> pools, Map<Integer, Market> marketsById) {
        Market getMarket(AccountState.Position position) {
            return Objects.requireNonNull(marketsById.get(position.marketId()));
        }
    }

    private final MarketCatalog catalog;
    private final UserSubscribers subscribers;
    private final EpochClock clock;

    /** The time of the last event of each pool that is in a margin call, by market id, or 0 for cross margin. */
    private Map<Integer, Long> callTimesMs = Map.of();

    private @Nullable Reading lastReading;
    private long changeCount;
    private boolean isReadPending;

    MarginCallMonitor(MarketCatalog catalog, UserSubscribers subscribers, EpochClock clock) {
        this.catalog = catalog;
        this.subscribers = subscribers;
        this.clock = clock;
    }

    /** Call it whenever the account's cash or positions may have changed. */
    void invalidateReading() {
        lastReading = null;
        changeCount++;
    }

    /** Call it every {@link #CHECK_PERIOD_MS}. The next call repeats a failed read. */
    void checkMargins(AsyncSession session) {
        if (subscribers.isEmpty()) {
            invalidateReading();
            callTimesMs = Map.of();
        } else if (!isReadPending && (lastReading == null || mayNeedCall(lastReading))) {
            isReadPending = true;
            long startChangeCount = changeCount;
            var _ = session.readAccount()
                    .thenCompose(state -> catalog.loadMarkets(
                                    state.positions().stream().mapToInt(AccountState.Position::marketId))
                            .thenApply(_ -> new Reading(listPools(state), catalog.getMarketsById())))
                    .thenAccept(reading -> {
                        lastReading = changeCount == startChangeCount ? reading : null;
                        publishCalls(reading);
                    })
                    .whenComplete((_, _) -> isReadPending = false);
        }
    }

    /** A maintenance rate is at most 1/2, so a pool's headroom falls by less than twice the changes of its notionals. */
    private boolean mayNeedCall(Reading reading) {
        for (Pool pool : reading.pools()) {
            long headroom = pool.computeHeadroom();
            for (AccountState.Position position : pool.positions()) {
                Market market = catalog.getMarket(position.marketId());
                long moveTicks = market.state().markPriceTicks() - position.markPriceTicks();
                headroom -= 2 * Math.abs(market.computeNotional(moveTicks, position.lots()));
                if (headroom <= 0
                        || !market.getParameters()
                                .tiers()
                                .equals(reading.getMarket(position)
                                        .getParameters()
                                        .tiers())) {
                    return true;
                }
            }
        }
        return false;
    }

    private List<Pool> listPools(AccountState state) {
        Map<Integer, AccountState.Margin> isolatedMargins = new HashMap<>();
        state.margins().stream()
                .filter(margin -> margin.mode() == MarginMode.ISOLATED)
                .forEach(margin -> isolatedMargins.put(margin.marketId(), margin));
        List<Pool> pools = new ArrayList<>();
        List<AccountState.Position> crossPositions = new ArrayList<>();
        for (AccountState.Position position :
                state.positions().stream().filter(each -> each.lots() != 0).toList()) {
            AccountState.Margin margin = isolatedMargins.get(position.marketId());
            if (margin == null) {
                crossPositions.add(position);
            } else {
                pools.add(new Pool(
                        margin,
                        computeMaintenanceMargin(position, catalog.getMarket(position.marketId())),
                        List.of(position)));
            }
        }
        if (!crossPositions.isEmpty()) {
            var margin = new AccountState.Margin(
                    0, MarginMode.CROSS, 0, state.computeCrossCash(), state.computeCrossEquity(), state.withdrawable());
            pools.add(new Pool(margin, state.maintenanceMargin(), crossPositions));
        }
        return pools;
    }

    private static long computeMaintenanceMargin(AccountState.Position position, Market market) {
        return new MarginBrackets(market)
                .computeMaintenanceMargin(market.computeNotional(position.markPriceTicks(), position.lots()));
    }

    private void publishCalls(Reading reading) {
        long nowMs = clock.time();
        Map<Integer, Long> newTimesMs = new HashMap<>();
        for (Pool pool : reading.pools()) {
            if (pool.computeHeadroom() <= 0) {
                Long timeMs = callTimesMs.get(pool.margin().marketId());
                if (timeMs == null || Math.abs(nowMs - timeMs) >= REPEAT_PERIOD_MS) {
                    timeMs = nowMs;
                    subscribers.publishEvent(
                            Json.toBytes(formatCall(pool, reading).put("E", nowMs)));
                }
                newTimesMs.put(pool.margin().marketId(), timeMs);
            }
        }
        callTimesMs = newTimesMs;
    }

    private static ObjectNode formatCall(Pool pool, Reading reading) {
        AccountState.Margin margin = pool.margin();
        ObjectNode event = Json.createObject().put("e", "MARGIN_CALL");
        if (margin.mode() == MarginMode.CROSS) {
            event.put("cw", Json.formatCash(margin.cash()));
        }
        return event.set("p", Json.createArray(pool.positions().stream().map(position -> {
            Market market = reading.getMarket(position);
            return UserStream.formatPosition(
                            market,
                            position.markPriceTicks(),
                            position.lots(),
                            position.cost(),
                            margin.mode(),
                            margin.cash())
                    .put("mt", margin.mode() == MarginMode.CROSS ? "CROSSED" : "ISOLATED")
                    .put("mp", market.formatPrice(position.markPriceTicks()))
                    .put("mm", Json.formatCash(computeMaintenanceMargin(position, market)));
        })));
    }
}
