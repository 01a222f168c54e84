package com.lucerna.exchange.console;

import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.status.MarketReport;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.time.Duration;
import java.util.Deque;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the markets over one connection, with the book and the trades of each that a page shows. One thread calls
 * {@link #readMarkets} and {@link #closeClient}; any thread may call {@link #describeMarket}.
 */
final class MarketWatcher implements SessionListener {
    private static final int LEVEL_COUNT = 10;
    private static final int TRADE_COUNT = 20;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    /** Browsers run the timers of a hidden tab once a minute. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(90);

    private record Trade(long timeMs, Side takerSide, long priceTicks, long lots) {}

    private static final class WatchedMarket {
        final Deque<Trade> trades = new ConcurrentLinkedDeque<>();
        volatile long lastRequestNs = System.nanoTime();
        volatile @Nullable Reading<ObjectNode> view;

        /** The time from which {@link #trades} has no gap. */
        volatile long tradesStartTimeMs = System.currentTimeMillis();

        void restartTrades() {
            trades.clear();
            tradesStartTimeMs = System.currentTimeMillis();
        }
    }

    private final Map<Integer, WatchedMarket> watchedMarkets = new ConcurrentHashMap<>();
    private final Set<Integer> subscribedIds = new HashSet<>();
    private final TradeEventDecoder event = new TradeEventDecoder();
    private final Deployment deployment;
    private @Nullable ExchangeClient client;

    MarketWatcher(Deployment deployment) {
        this.deployment = deployment;
    }

    /** Returns the last view of a market, which is empty at first, and keeps that market subscribed. */
    ObjectNode describeMarket(int marketId) {
        WatchedMarket market = watchedMarkets.computeIfAbsent(marketId, _ -> new WatchedMarket());
        market.lastRequestNs = System.nanoTime();
        Reading<ObjectNode> view = market.view;
        return view == null
                ? JsonNodeFactory.instance.objectNode()
                : view.value().deepCopy().put("ageMs", view.getAgeMs());
    }

    MarketReport readMarkets() {
        if (client == null) {
            // The gateways can have changed since the last connection.
            client = MarketReport.connectObserver(Deployment.load(deployment.directory()), this, CALL_TIMEOUT);
        }
        watchedMarkets.values().removeIf(market -> System.nanoTime() - market.lastRequestNs > IDLE_TIMEOUT_NS);
        try {
            MarketReport report = MarketReport.readMarkets(client);
            for (MarketState state : report.markets()) {
                refreshMarket(client, state);
            }
            return report;
        } catch (ExchangeException exception) {
            closeClient();
            throw exception;
        }
    }

    private void refreshMarket(ExchangeClient connected, MarketState state) {
        MarketParameters parameters = state.parameters();
        int marketId = parameters.marketId();
        WatchedMarket market = watchedMarkets.get(marketId);
        if (market == null) {
            if (subscribedIds.remove(marketId)) {
                connected.call(async -> {
                    async.getSession().unsubscribe(FeedKind.MARKET, marketId);
                    return CompletableFuture.completedFuture(true);
                });
            }
            return;
        }
        if (subscribedIds.add(marketId)) {
            connected.subscribe(FeedKind.MARKET, marketId);
        }
        Depth depth = connected.getDepth(marketId, LEVEL_COUNT);
        ObjectNode view = JsonNodeFactory.instance
                .objectNode()
                .put("mode", state.mode().name())
                .put(
                        "mark",
                        state.markPriceTicks() == 0
                                ? null
                                : parameters.toPrice(state.markPriceTicks()).toPlainString());
        depth.bids().forEach(level -> addRow(view, "bids", parameters, level.priceTicks(), level.lots()));
        depth.asks().forEach(level -> addRow(view, "asks", parameters, level.priceTicks(), level.lots()));
        market.trades.forEach(trade -> addRow(view, "trades", parameters, trade.priceTicks(), trade.lots())
                .put("side", trade.takerSide().name())
                .put("timeMs", trade.timeMs()));
        if (view.path("trades").size() < TRADE_COUNT) {
            view.put("tradesStartTimeMs", market.tradesStartTimeMs);
        }
        market.view = new Reading<>(view);
    }

    private static ObjectNode addRow(
            ObjectNode view, String listName, MarketParameters market, long priceTicks, long lots) {
        return view.withArrayProperty(listName)
                .addObject()
                .put("price", market.toPrice(priceTicks).toPlainString())
                .put("quantity", market.toQuantity(lots).toPlainString());
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        if (templateId != TradeEventDecoder.TEMPLATE_ID) {
            return;
        }
        WatchedMarket market =
                watchedMarkets.get(Messages.wrapDecoder(event, buffer, offset).marketId());
        if (market != null) {
            market.trades.addFirst(new Trade(event.timeMs(), event.takerSide(), event.priceTicks(), event.lots()));
            if (market.trades.size() > TRADE_COUNT) {
                market.trades.removeLast();
            }
        }
    }

    /** After a reconnection the exchange may have been restored, which discards trades. */
    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        restartTrades(marketId);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        restartTrades(marketId);
    }

    private void restartTrades(int marketId) {
        WatchedMarket market = watchedMarkets.get(marketId);
        if (market != null) {
            market.restartTrades();
        }
    }

    void closeClient() {
        ExchangeClient closing = client;
        client = null;
        subscribedIds.clear();
        if (closing != null) {
            closing.close();
        }
    }
}
