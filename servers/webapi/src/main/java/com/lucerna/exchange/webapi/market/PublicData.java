package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.Depth;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.webapi.memory.MemoryBudget;
import com.lucerna.exchange.webapi.stream.EventRings;
import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochClock;

/** An observer's session, and what the gateway keeps from it: markets, public streams and tickers. */
public final class PublicData implements SessionListener {

    private final FillEventDecoder fill = new FillEventDecoder();
    private final AsyncSession session;
    private final MarketCatalog catalog;
    private final Tickers tickers;
    private final MarketStreams streams;
    private final FillStreams fillStreams;

    public PublicData(
            SessionGroup group, SessionOptions options, MemoryBudget memory, int maxStreams, EpochClock clock) {
        var rings = new EventRings(memory);
        this.session = new AsyncSession(group, options, this);
        this.catalog = new MarketCatalog(session);
        var archiveSession =
                new AsyncSession(group, options.withSlot(Limits.BULK_OBSERVER_SLOT), new SessionListener() {});
        this.fillStreams = new FillStreams(session, archiveSession, catalog, rings, clock);
        this.streams = new MarketStreams(
                group, session, catalog, this::findStatistics, fillStreams, rings, memory, maxStreams, clock);
        this.tickers = new Tickers(archiveSession, catalog);
        session.getSession().subscribe(FeedKind.FILLS, 0, 1);
    }

    public AsyncSession getSession() {
        return session;
    }

    public MarketCatalog getCatalog() {
        return catalog;
    }

    public MarketStreams getStreams() {
        return streams;
    }

    Optional<TradeStatistics> findStatistics(int marketId) {
        return tickers.findStatistics(marketId);
    }

    @Override
    public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
        switch (feed) {
            case FILLS -> {
                tickers.addFill(Messages.wrapDecoder(fill, buffer, offset));
                fillStreams.addFill(fill);
            }
            case DEPTH -> {
                Depth depth = Depth.decode(buffer, offset);
                streams.getStream(depth.marketId()).handleDepthEvent(depth);
            }
            default ->
                streams.getStream(StreamEvents.getMarketId(buffer, offset))
                        .handleMarketEvent(templateId, buffer, offset);
        }
    }

    @Override
    public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
        if (feed != FeedKind.FILLS) {
            streams.getStream(marketId).getFeeds().handleSubscription(feed, isAccepted);
        } else if (isAccepted) {
            tickers.handleFeedStart();
        }
    }

    @Override
    public void onStreamHeartbeat(FeedKind feed, int marketId) {
        if (feed != FeedKind.FILLS) {
            streams.getStream(marketId)
                    .getFeeds()
                    .recordProgress(feed == FeedKind.DEPTH ? Topic.Source.DEPTH : Topic.Source.TRADES);
        }
    }

    @Override
    public void onFillsProgress(long position) {
        tickers.recordFeedPosition(position);
        fillStreams.recordFeedPosition(position);
    }

    @Override
    public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
        if (feed == FeedKind.FILLS) {
            tickers.startBackfill();
            fillStreams.handleGap();
        } else if (feed == FeedKind.MARKET) {
            streams.getStream(marketId).handleGap();
        }
    }
}
