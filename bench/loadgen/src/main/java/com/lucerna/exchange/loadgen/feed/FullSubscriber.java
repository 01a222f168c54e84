package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.client.stream.StreamEvents;
import com.lucerna.exchange.checker.StreamChecker;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.Count;
import com.lucerna.exchange.loadgen.result.Timing;
import com.lucerna.exchange.loadgen.session.ClientSession;
import com.lucerna.exchange.loadgen.session.ClientThread;
import com.lucerna.exchange.loadgen.session.Futures;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.BookAction;
import com.lucerna.exchange.protocol.sbe.BookEventDecoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Takes every event of some markets on one session: checks and hashes each stream, and times a sample of events. */
public final class FullSubscriber implements Subscriber {
    private final ClientThread thread;
    private final RunContext context;
    private final ClientSession session;
    private final FeedLatencyProbe latencyProbe;
    private final @Nullable BookChangeListener bookListener;
    private final @Nullable StreamChecker[] streams;
    private final long[] newestOrderIds;
    private final BookEventDecoder bookEvent = new BookEventDecoder();
    private final TradeEventDecoder tradeEvent = new TradeEventDecoder();
    private final Int2ObjectHashMap<CompletableFuture<Boolean>> startsByMarketId = new Int2ObjectHashMap<>();
    /** Orders acknowledged earlier are not timed, because the subscriber was not connected or read slowly. */
    private long timedFromNs;

    public FullSubscriber(ClientThread thread, ClientSession session, FeedLatencyProbe latencyProbe) {
        this(thread, session, latencyProbe, null);
    }

    FullSubscriber(
            ClientThread thread,
            ClientSession session,
            FeedLatencyProbe latencyProbe,
            @Nullable BookChangeListener bookListener) {
        this.thread = thread;
        this.context = thread.getContext();
        this.session = session;
        this.latencyProbe = latencyProbe;
        this.bookListener = bookListener;
        streams = new @Nullable StreamChecker[context.plan().getMarkets().size()];
        newestOrderIds = new long[streams.length];
        session.setFeedListener(new Listener());
    }

    @Override
    public void subscribeMarket(int marketIndex) {
        RunPlan plan = context.plan();
        streams[marketIndex] = new StreamChecker(
                marketIndex,
                plan.computeSegmentLength(marketIndex),
                context.getViolations(),
                context.evidence()::addSegment);
        startsByMarketId.put(plan.getMarketId(marketIndex), new CompletableFuture<>());
        session.getSession().subscribe(FeedKind.MARKET, plan.getMarketId(marketIndex), 0);
    }

    @Override
    public void unsubscribeMarket(int marketIndex) {
        session.getSession().unsubscribe(FeedKind.MARKET, context.plan().getMarketId(marketIndex));
        endStream(marketIndex);
    }

    /** Returns a future that completes when the gateway has confirmed each subscription so far. */
    CompletableFuture<Boolean> waitUntilSubscribed() {
        return Futures.joinAll(startsByMarketId.values().stream());
    }

    /** Returns the sequence of the last event of a market, or -1 if there was none. */
    long getLastSequence(int marketIndex) {
        StreamChecker stream = streams[marketIndex];
        return stream == null ? -1 : stream.getLastSequence();
    }

    public void excludeFromTimings(double untilSeconds) {
        timedFromNs = Math.max(timedFromNs, (long) (untilSeconds * 1e9));
    }

    /** Hands over the hashes of the last events. */
    public void endStreams() {
        IntStream.range(0, streams.length).forEach(this::endStream);
    }

    private void endStream(int marketIndex) {
        StreamChecker stream = streams[marketIndex];
        if (stream != null) {
            stream.endStream();
        }
    }

    private void handleBookEvent(int marketIndex, long sequence) {
        long orderId = bookEvent.orderId();
        boolean isAdd = bookEvent.actionRaw() == BookAction.ADD.value();
        if (bookListener != null && isAdd) {
            bookListener.onQueued(marketIndex, sequence, orderId, bookEvent.priceTicks(), bookEvent.remainingLots());
        } else if (bookListener != null) {
            bookListener.onReduced(marketIndex, sequence, orderId, bookEvent.remainingLots());
        }
        // Order ids increase, so any other ADD is an amend.
        if (FeedLatencyProbe.isSampled(orderId) && isAdd && orderId > newestOrderIds[marketIndex]) {
            long acknowledgmentNs = latencyProbe.findAcknowledgmentNs(orderId);
            if (acknowledgmentNs >= timedFromNs) {
                long latencyNs = context.clock().getRunNs() - acknowledgmentNs;
                thread.getRecorder().recordTiming(thread.getPhaseIndex(), Timing.FULL_FEED, latencyNs, 1);
            }
        }
        newestOrderIds[marketIndex] = Math.max(newestOrderIds[marketIndex], orderId);
    }

    private final class Listener implements SessionListener {
        @Override
        public void onSubscription(FeedKind feed, int marketId, boolean isAccepted) {
            excludeFromTimings(context.clock().getRunSeconds());
            Objects.requireNonNull(startsByMarketId.get(marketId)).complete(true);
        }

        @Override
        public void onEvent(FeedKind feed, int templateId, DirectBuffer buffer, int offset, int length) {
            int marketIndex = context.plan().findMarketIndex(StreamEvents.getMarketId(buffer, offset));
            StreamChecker stream = Objects.requireNonNull(streams[marketIndex]);
            int eventCount = 0;
            for (int eventOffset = offset; eventOffset >= 0; eventOffset = session.takeNextEvent(buffer)) {
                int eventLength = eventCount++ == 0 ? length : StreamEvents.getFrameLength(buffer, eventOffset);
                long sequence = StreamEvents.getSequence(buffer, eventOffset);
                stream.checkEvent(sequence, buffer, eventOffset, eventLength);
                applyEvent(marketIndex, sequence, buffer, eventOffset);
            }
            thread.getRecorder().addCount(thread.getPhaseIndex(), Count.FULL_FEED_EVENTS, eventCount);
        }

        private void applyEvent(int marketIndex, long sequence, DirectBuffer buffer, int offset) {
            int templateId = Messages.getTemplateId(buffer, offset);
            if (templateId == BookEventDecoder.TEMPLATE_ID) {
                Messages.wrapDecoder(bookEvent, buffer, offset);
                handleBookEvent(marketIndex, sequence);
            } else if (bookListener != null && templateId == TradeEventDecoder.TEMPLATE_ID
                    && Messages.wrapDecoder(tradeEvent, buffer, offset).kind() != FillKind.DELEVERAGE) {
                bookListener.onReduced(
                        marketIndex, sequence, tradeEvent.makerOrderId(), tradeEvent.makerRemainingLots());
            }
        }

        @Override
        public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
            if (isMarked) {
                endStream(context.plan().findMarketIndex(marketId));
                thread.getRecorder().addCount(thread.getPhaseIndex(), Count.FEED_GAPS, 1);
                if (bookListener != null) {
bookListener.onGap(context.plan().findMarketIndex(marketId));
}
            }
        }
    }
}
