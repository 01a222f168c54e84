package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Json;
import com.lucerna.exchange.webapi.stream.EventRings;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The streams that derive from the feed of all fills: candles and liquidations. A gap in that feed ends them. */
final class FillStreams {
    static final int ALL_MARKETS = 0;

    private static final long PUBLISH_PERIOD_MS = 250;

    /** Bounds the archive's load, whatever the number of subscriptions. */
    private static final int MAX_CONCURRENT_LOADS = 8;

    private record Liquidation(Side side, long priceTicks, long lots, long timeMs) {}

    private final Int2ObjectHashMap<Map<CandleInterval, CandleStream>> candlesByMarket = new Int2ObjectHashMap<>();
    private final Queue<CandleStream> unloadedStreams = new ArrayDeque<>();
    private final Map<Integer, Broadcast> liquidationStreams = new HashMap<>();

    /** The latest of each market since the last publication. */
    private final Map<Integer, Liquidation> liquidations = new LinkedHashMap<>();

    private final AsyncSession session;
    private final AsyncSession archiveSession;
    private final MarketCatalog catalog;
    private final EventRings rings;
    private final EpochClock clock;

    /** Once the feed has reached its position, the feed has delivered every fill before its time. */
    private @Nullable ExchangeStatistics awaitedState;

    private boolean isReadingState;
    private long feedPosition = -1;
    private int loadCount;

    FillStreams(
            AsyncSession session,
            AsyncSession archiveSession,
            MarketCatalog catalog,
            EventRings rings,
            EpochClock clock) {
        this.session = session;
        this.archiveSession = archiveSession;
        this.catalog = catalog;
        this.rings = rings;
        this.clock = clock;
        session.scheduleTask(PUBLISH_PERIOD_MS, this::readState);
    }

    Broadcast openCandleStream(Market market, CandleInterval interval) {
        return candlesByMarket
                .computeIfAbsent(market.getId(), _ -> new HashMap<>())
                .computeIfAbsent(interval, _ -> {
                    var stream = new CandleStream(market, interval, rings, clock);
                    unloadedStreams.add(stream);
                    session.scheduleTask(0, this::loadStreams);
                    return stream;
                })
                .broadcast;
    }

    Broadcast openLiquidationStream(int marketId) {
        return liquidationStreams.computeIfAbsent(marketId, _ -> new Broadcast(rings));
    }

    private void loadStreams() {
        for (CandleStream next; loadCount < MAX_CONCURRENT_LOADS && (next = unloadedStreams.poll()) != null; ) {
            if (next.broadcast.isUnused()) {
                removeStream(next);
            } else {
                loadStream(next);
            }
        }
    }

    private void loadStream(CandleStream stream) {
        loadCount++;
        stream.beginLoad();
        var query = HistoryQuery.createCandleQuery(stream.market.getId(), stream.interval.minutes())
                .withNewestFirst()
                .withPageSize(1);
        var _ = session.readStatistics()
                .thenCompose(exchange -> query.readPage(archiveSession)
                        .thenAccept(page -> stream.finishLoad(
                                selectCandle(page, stream.interval.computeStartMs(exchange.timeMs())),
                                exchange.timeMs())))
                .whenComplete((_, failure) -> {
                    loadCount--;
                    if (failure != null) {
                        removeStream(stream);
                        stream.broadcast.endStream(ApiException.fromFailure(failure)
                                .toJson()
                                .path("msg")
                                .asString());
                    }
                    session.scheduleTask(0, this::loadStreams);
                });
    }

    /** The present period must be whole, and its last trade known, or the feed's trades could not be joined to it. */
    private static Optional<Candle> selectCandle(HistoryPage<Candle> page, long periodStartMs) {
        long gapEndMs =
                page.gaps().stream().mapToLong(HistoryPage.Gap::toTimeMs).max().orElse(-1);
        Optional<Candle> last = page.rows().stream().findFirst().filter(candle -> candle.startTimeMs() > gapEndMs);
        if (gapEndMs >= periodStartMs
                || last.filter(candle -> candle.startTimeMs() >= periodStartMs && candle.lastTradeId() == 0)
                        .isPresent()) {
            throw new ApiException(
                    ApiException.REFUSED, "the archive has no complete candle from time=" + periodStartMs);
        }
        return last;
    }

    private void removeStream(CandleStream stream) {
        candlesByMarket.getOrDefault(stream.market.getId(), new HashMap<>()).remove(stream.interval, stream);
    }

    void addFill(FillEventDecoder fill) {
        Map<CandleInterval, CandleStream> streams = candlesByMarket.get(fill.marketId());
        if (streams != null && fill.kind() != FillKind.DELEVERAGE) {
            boolean isTakerBuy = (fill.kind() == FillKind.MAKER) == (fill.side() == Side.SELL);
            Candle trade = Candle.ofTrade(fill.tradeId(), fill.timeMs(), fill.priceTicks(), fill.lots(), isTakerBuy);
            streams.values().forEach(stream -> stream.addTrade(trade));
        }
        if (fill.kind() == FillKind.LIQUIDATION && !liquidationStreams.isEmpty()) {
            liquidations.put(
                    fill.marketId(), new Liquidation(fill.side(), fill.priceTicks(), fill.lots(), fill.timeMs()));
        }
    }

    void recordFeedPosition(long position) {
        feedPosition = position;
        publishIfCurrent();
    }

    void handleGap() {
        List<Broadcast> broadcasts = Stream.concat(
                        listCandleStreams().stream().map(stream -> stream.broadcast),
                        liquidationStreams.values().stream())
                .toList();
        candlesByMarket.clear();
        liquidationStreams.clear();
        broadcasts.forEach(broadcast -> broadcast.endStream("trades were missed"));
    }

    void checkStreams() {
        listCandleStreams().stream()
                .filter(stream -> stream.broadcast.checkEnd())
                .forEach(this::removeStream);
        candlesByMarket.values().removeIf(Map::isEmpty);
        liquidationStreams.values().removeIf(Broadcast::checkEnd);
    }

    private List<CandleStream> listCandleStreams() {
        return candlesByMarket.values().stream()
                .flatMap(streams -> streams.values().stream())
                .toList();
    }

    private void readState() {
        session.scheduleTask(PUBLISH_PERIOD_MS, this::readState);
        if (isReadingState || awaitedState != null || (candlesByMarket.isEmpty() && liquidationStreams.isEmpty())) {
            return;
        }
        isReadingState = true;
        var _ = session.readStatistics().whenComplete((state, _) -> {
            isReadingState = false;
            awaitedState = state;
            publishIfCurrent();
        });
    }

    private void publishIfCurrent() {
        ExchangeStatistics state = awaitedState;
        if (state == null || feedPosition < state.position()) {
            return;
        }
        awaitedState = null;
        listCandleStreams().forEach(stream -> stream.advanceTo(state.timeMs()));
        List.copyOf(liquidationStreams.values()).forEach(Broadcast::recordProgress);
        liquidations.forEach(this::publishLiquidation);
        liquidations.clear();
    }

    private void publishLiquidation(int marketId, Liquidation liquidation) {
        var _ = catalog.loadMarket(marketId).thenRun(() -> {
            Market market = catalog.getMarket(marketId);
            String price = market.formatPrice(liquidation.priceTicks());
            String quantity = market.formatQuantity(liquidation.lots());
            ObjectNode event = Json.createObject().put("e", "forceOrder").put("E", clock.time());
            event.putObject("o")
                    .put("s", market.getSymbol())
                    .put("S", liquidation.side().name())
                    .put("o", "LIMIT")
                    .put("f", "IOC")
                    .put("q", quantity)
                    .put("p", price)
                    .put("ap", price)
                    .put("X", "FILLED")
                    .put("l", quantity)
                    .put("z", quantity)
                    .put("T", liquidation.timeMs());
            Stream.of(marketId, ALL_MARKETS)
                    .flatMap(id -> Stream.ofNullable(liquidationStreams.get(id)))
                    .forEach(stream -> stream.publishEvent(event));
        });
    }
}
