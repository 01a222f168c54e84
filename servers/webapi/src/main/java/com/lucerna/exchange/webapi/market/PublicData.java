package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.StreamEvents;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.history.FillHistory;
import com.lucerna.exchange.webapi.session.CallTimeouts;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** An observer's session, and what the gateway keeps from it: markets, public streams, tickers and the fill history. */
public final class PublicData implements SessionListener {
    private final Int2ObjectHashMap<TradeStatistics> statistics = new Int2ObjectHashMap<>();
    private final FillEventDecoder fill = new FillEventDecoder();
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final FillHistory fills;
    private final CallTimeouts timeouts;
    private final MarketStreams streams;

    public PublicData(SessionGroup group, SessionOptions options, FillHistory fills, int maxStreams) {
        this.fills = fills;
        this.timeouts = new CallTimeouts(group);
        this.session = new AsyncSession(group, options, this);
        this.catalog = new MarketCatalog(session);
        this.streams = new MarketStreams(group, session, catalog, this::getStatistics, maxStreams);
        session.getSession().subscribe(FeedKind.FILLS, 0, fills.getCompletePosition() + 1);
    }

    public AsyncSession getSession() {
        return session;
    }

    public MarketCatalog getCatalog() {
        return catalog;
    }

    /** Returns the history once it has every fill up to the input {@code position}. */
    public CompletableFuture<FillHistory> waitForFills(long position) {
        CompletableFuture<Boolean> arrival = fills.waitForPosition(position);
        return timeouts.limitWait(arrival)
                .whenComplete((_, _) -> arrival.cancel(false))
                .thenApply(_ -> fills);
    }

    public MarketStreams getStreams() {
        return streams;
    }

    TradeStatistics getStatistics(int marketId) {
        return statistics.computeIfAbsent(marketId, _ -> new TradeStatistics());
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        switch (feed) {
            case FILLS -> {
                Messages.wrapDecoder(fill, buffer, offset);
                if (fills.addFill(buffer, offset) && fill.side() == Side.BUY && fill.kind() != FillKind.DELEVERAGE) {
                    getStatistics(fill.marketId()).addTrade(fill.timeMs(), fill.priceTicks(), fill.lots());
                }
            }
            case DEPTH -> {
                Depth depth = Depth.decode(buffer, offset);
                streams.getStream(depth.marketId()).advanceDepth(depth);
            }
            default ->
                streams.getStream(StreamEvents.getMarketId(buffer, offset))
                        .handleMarketEvent(templateId, buffer, offset);
        }
    }

    @Override
    public void onFillsProgress(long position) {
        fills.advanceTo(position);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        if (feed == FeedKind.FILLS) {
            fills.clear();
        } else if (feed == FeedKind.MARKET) {
            streams.getStream(marketId).handleGap();
        }
    }
}
