package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.BalanceEventDecoder;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.MarginEventDecoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.Queries;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * Rebuilds books and accounts from the event streams alone, and checks properties that would hold under any correct
 * rules: gap-free sequences, a feed that matches the depth, no crossed book, and no liquidation at or above maintenance
 * margin.
 */
final class StreamAuditor implements BatchExecutor {
    private record ListedOrder(Side side, long priceTicks, long lots) {}

    private record Holding(long lots, long cost, boolean isIsolated) {}

    private final BatchExecutor executor;
    private final Map<List<Integer>, Long> sequences = new HashMap<>();
    private final Map<Integer, Map<Long, ListedOrder>> books = new TreeMap<>();
    private final Map<Integer, Long> marksTicks = new HashMap<>();
    private final Map<Integer, MarketMode> modes = new HashMap<>();
    private final Map<Integer, Long> cashBalances = new HashMap<>();
    private final Map<Integer, Map<Integer, Holding>> holdings = new HashMap<>();
    private final Map<Integer, Long> isolatedCashBalances = new HashMap<>();
    private Side lastTakerSide = Side.BUY;

    StreamAuditor(BatchExecutor executor) {
        this.executor = executor;
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        byte[] records = executor.executeBatch(position, timeMs, inputs);
        Set<Integer> changedMarketIds = new TreeSet<>();
        for (Output output : Output.splitRecords(records)) {
            if (output.route() != OutputRecord.ROUTE_GATEWAY) {
                long expectedSequence = sequences.merge(List.of(output.route(), output.key()), 1L, Long::sum);
                assertThat(output.message().getBuffer().getLong(Messages.HEADER_BYTES))
                        .isEqualTo(expectedSequence);
                applyEvent(output.key(), output.message().createDecoder());
            }
            if (output.route() == OutputRecord.ROUTE_MARKET) {
                changedMarketIds.add(output.key());
            }
        }
        changedMarketIds.forEach(this::compareDepth);
        return records;
    }

    private void applyEvent(int key, MessageDecoderFlyweight message) {
        switch (message) {
            case BookEventDecoder event -> {
                ListedOrder previous = getBook(key)
                        .put(event.orderId(), new ListedOrder(event.side(), event.priceTicks(), event.remainingLots()));
                assertThat(previous != null || event.action() == BookAction.ADD)
                        .as("%s names a listed order", event)
                        .isTrue();
                getBook(key).remove(event.orderId(), new ListedOrder(event.side(), event.priceTicks(), 0));
            }
            case TradeEventDecoder event -> {
                lastTakerSide = event.takerSide();
                if (event.kind() != FillKind.DELEVERAGE) {
                    ListedOrder maker = getBook(key).remove(event.makerOrderId());
                    assertThat(event.priceTicks()).isEqualTo(maker.priceTicks());
                    assertThat(event.lots() + event.makerRemainingLots()).isEqualTo(maker.lots());
                    if (event.makerRemainingLots() > 0) {
                        getBook(key)
                                .put(
                                        event.makerOrderId(),
                                        new ListedOrder(maker.side(), maker.priceTicks(), event.makerRemainingLots()));
                    }
                }
            }
            case PriceEventDecoder event -> {
                marksTicks.put(key, event.markPriceTicks());
                modes.put(key, event.mode());
            }
            case MarginEventDecoder event -> {
                assertThat(event.cash()).isEqualTo(cashBalances.getOrDefault(key, 0L));
                assertThat(isolatedCashBalances.merge(key, event.amount(), Long::sum))
                        .isEqualTo(event.isolatedCash());
            }
            case BalanceEventDecoder event -> {
                isolatedCashBalances.put(key, event.isolatedCash());
                if (key > Limits.FEE_ACCOUNT_ID) {
                    assertThat(cashBalances.merge(key, event.amount(), Long::sum))
                            .isEqualTo(event.cash());
                }
            }
            case FillEventDecoder event -> {
                if (event.orderId() == 0
                        && event.side() == lastTakerSide
                        && modes.get(event.marketId()) != MarketMode.SETTLING) {
                    checkBelowMaintenance(key, event);
                }
                isolatedCashBalances.put(key, event.isolatedCash());
                assertThat(cashBalances.merge(key, event.realizedPnl() - event.fee(), Long::sum))
                        .isEqualTo(event.cash());
                holdings.computeIfAbsent(key, _ -> new TreeMap<>())
                        .put(
                                event.marketId(),
                                new Holding(
                                        event.positionLots(),
                                        event.positionCost(),
                                        event.marginMode() == MarginMode.ISOLATED));
            }
            default -> {}
        }
    }

    /** Integrates the tier rates over each notional. The engine's rounding can add under one unit for each tier. */
    private void checkBelowMaintenance(int accountId, FillEventDecoder fill) {
        boolean isIsolated = fill.marginMode() == MarginMode.ISOLATED;
        BigDecimal equity = BigDecimal.valueOf(
                isIsolated
                        ? fill.positionCash() - fill.realizedPnl() + fill.fee()
                        : cashBalances.get(accountId) - isolatedCashBalances.getOrDefault(accountId, 0L));
        BigDecimal marginUpperBound = BigDecimal.ZERO;
        for (Map.Entry<Integer, Holding> entry : holdings.get(accountId).entrySet()) {
            if (isIsolated
                    ? entry.getKey() != fill.marketId()
                    : entry.getValue().isIsolated()) {
                continue;
            }
            MarketsReplyDecoder reply =
                    answerQuery(0, Queries.encodeMarkets(entry.getKey())).decodeAs(MarketsReplyDecoder.class);
            MarketsReplyDecoder.MarketsDecoder market = reply.markets().next();
            BigDecimal value = BigDecimal.valueOf(market.tickSizeNanos(), 12)
                    .multiply(BigDecimal.valueOf(market.lotSizeNanos()))
                    .multiply(BigDecimal.valueOf(entry.getValue().lots() * marksTicks.get(entry.getKey())));
            equity = equity.add(value)
                    .subtract(BigDecimal.valueOf(entry.getValue().cost()));
            int previousPpm = 0;
            for (MarketsReplyDecoder.TiersDecoder tier : reply.tiers()) {
                BigDecimal excess = value.abs()
                        .subtract(BigDecimal.valueOf(tier.minNotional()))
                        .max(BigDecimal.ZERO);
                marginUpperBound = marginUpperBound
                        .add(excess.multiply(BigDecimal.valueOf(5L * (tier.initialMarginPpm() - previousPpm), 7)))
                        .add(BigDecimal.ONE);
                previousPpm = tier.initialMarginPpm();
            }
        }
        assertThat(equity).as("equity of liquidated accountId=%d", accountId).isLessThan(marginUpperBound);
    }

    private void compareDepth(int marketId) {
        NavigableMap<Long, Long> bids = new TreeMap<>();
        NavigableMap<Long, Long> asks = new TreeMap<>();
        getBook(marketId)
                .values()
                .forEach(order ->
                        (order.side() == Side.BUY ? bids : asks).merge(order.priceTicks(), order.lots(), Long::sum));
        assertThat(bids.isEmpty() || asks.isEmpty() || bids.lastKey() < asks.firstKey())
                .as("marketId=%d is not crossed", marketId)
                .isTrue();
        DepthReplyDecoder depth =
                answerQuery(0, Queries.encodeDepth(marketId, 0)).decodeAs(DepthReplyDecoder.class);
        DepthReplyDecoder.BidsDecoder bidLevels = depth.bids();
        compareLevels(
                bids.descendingMap(),
                bidLevels.count(),
                () -> Map.entry(bidLevels.next().priceTicks(), bidLevels.lots()));
        DepthReplyDecoder.AsksDecoder askLevels = depth.asks();
        compareLevels(asks, askLevels.count(), () -> Map.entry(askLevels.next().priceTicks(), askLevels.lots()));
    }

    private static void compareLevels(
            Map<Long, Long> expected, int levelCount, Supplier<Map.Entry<Long, Long>> readLevel) {
        assertThat(Stream.generate(readLevel).limit(levelCount).toList())
                .isEqualTo(expected.entrySet().stream().limit(1000).toList());
    }

    private Map<Long, ListedOrder> getBook(int marketId) {
        return books.computeIfAbsent(marketId, _ -> new HashMap<>());
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        return executor.answerQuery(accountId, query);
    }

    @Override
    public boolean hasPendingWork() {
        return executor.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return executor.getNextDeadlineMs();
    }

    @Override
    public int getMinRulesVersion() {
        return executor.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        executor.setRulesVersion(rulesVersion);
    }

    @Override
    public void close() {
        executor.close();
    }
}
