package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.FeedMonitor;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** Starts, monitors and stops the sources of one market's streams. */
@SuppressWarnings("FutureReturnValueIgnored") // A source that does not start fails at a later check.
final class MarketFeeds {
    private static final int DEPTH_INTERVAL_MS = 100;

    private final Map<Topic.Source, FeedMonitor> monitors = new EnumMap<>(Topic.Source.class);
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final int marketId;
    private final BiConsumer<Topic.Source, String> failureHandler;

    /** {@code failureHandler} gets each source that ends after its start, and the reason. */
    MarketFeeds(
            AsyncSession session,
            MarketCatalog catalog,
            int marketId,
            BiConsumer<Topic.Source, String> failureHandler) {
        this.session = session;
        this.catalog = catalog;
        this.marketId = marketId;
        this.failureHandler = failureHandler;
    }

    /** Starts the source unless it runs, and completes once it does. */
    CompletableFuture<Void> startSource(Topic.Source source) {
        FeedMonitor monitor = monitors.get(source);
        if (monitor == null) {
            monitor = new FeedMonitor();
            monitors.put(source, monitor);
            switch (source) {
                case DEPTH -> subscribeToDepth();
                case TRADES -> session.getSession().subscribe(FeedKind.MARKET, marketId, 0);
                case TIMER -> catalog.readMarkets().thenRun(monitor::recordProgress);
            }
        }
        return monitor.waitForStart();
    }

    private void subscribeToDepth() {
        if (monitors.containsKey(Topic.Source.DEPTH)) {
            session.getSession().subscribeDepth(marketId, MarketStream.DEPTH_LEVEL_COUNT, DEPTH_INTERVAL_MS);
        }
    }

    void recordProgress(Topic.Source source) {
        FeedMonitor monitor = monitors.get(source);
        if (monitor != null) {
            monitor.recordProgress();
        }
    }

    /**
     * Depth starts with its first snapshot, because its subscription is accepted before an operator has answered. One that
     * lags behind the market's listing rejects it. Each snapshot replaces the previous one, so a repeat misses nothing.
     */
    void handleSubscription(FeedKind feed, boolean isAccepted) {
        FeedMonitor trades = monitors.get(Topic.Source.TRADES);
        if (feed == FeedKind.DEPTH) {
            if (!isAccepted) {
                session.scheduleTask(DEPTH_INTERVAL_MS, this::subscribeToDepth);
            }
        } else if (!isAccepted) {
            stopSource(Topic.Source.TRADES, "the subscription to the market's trades has ended");
        } else if (trades != null) {
            trades.recordProgress();
        }
    }

    /**
     * Stops the sources that have stalled or are unused. An unused one stops only after its start, so that the reply to its
     * subscription cannot confirm the next one.
     */
    void checkSources(Predicate<Topic.Source> isUsed) {
        for (Topic.Source source : List.copyOf(monitors.keySet())) {
            FeedMonitor monitor = monitors.get(source);
            if (monitor != null && ((monitor.hasStarted() && !isUsed.test(source)) || monitor.checkStall())) {
                stopSource(source, "the market's feed has stalled at this gateway");
            }
        }
    }

    void stopSource(Topic.Source source, String reason) {
        FeedMonitor monitor = monitors.remove(source);
        if (monitor == null) {
            return;
        }
        if (source != Topic.Source.TIMER) {
            session.getSession().unsubscribe(source == Topic.Source.DEPTH ? FeedKind.DEPTH : FeedKind.MARKET, marketId);
        }
        if (!monitor.failStart(new ApiException(ApiException.REFUSED, "refused: " + reason))) {
            failureHandler.accept(source, reason);
        }
    }
}
