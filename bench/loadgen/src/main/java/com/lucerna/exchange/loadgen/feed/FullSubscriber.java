package com.lucerna.exchange.loadgen.feed;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.StreamChecker;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.stream.StreamEvents;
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
import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Takes every event of some markets on one session: checks and hashes each stream, and times a sample of events. */
public final class FullSubscriber implements Subscriber {
    private static final int TEMPLATE_ID_OFFSET = MessageHeaderDecoder.templateIdEncodingOffset();
    private static final int SEQUENCE_OFFSET = Messages.HEADER_BYTES + BookEventDecoder.sequenceEncodingOffset();
    private static final int ORDER_ID_OFFSET = Messages.HEADER_BYTES + BookEventDecoder.orderIdEncodingOffset();
    private static final int ACTION_OFFSET = Messages.HEADER_BYTES + BookEventDecoder.actionEncodingOffset();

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
    /** A copy of the present run of events. */
    private ByteBuffer frames = ByteBuffer.allocate(0);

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

    private void timeEvent(int marketIndex, int offset) {
        long orderId = frames.getLong(offset + ORDER_ID_OFFSET);
        // Order ids increase, so any other ADD is an amend.
        if (FeedLatencyProbe.isSampled(orderId)
                && orderId > newestOrderIds[marketIndex]
                && frames.get(offset + ACTION_OFFSET) == BookAction.ADD.value()) {
            long acknowledgmentNs = latencyProbe.findAcknowledgmentNs(orderId);
            if (acknowledgmentNs >= timedFromNs) {
                long latencyNs = context.clock().getRunNs() - acknowledgmentNs;
                thread.getRecorder().recordTiming(thread.getPhaseIndex(), Timing.FULL_FEED, latencyNs, 1);
            }
        }
        newestOrderIds[marketIndex] = Math.max(newestOrderIds[marketIndex], orderId);
    }

    private void reportChange(BookChangeListener listener, int marketIndex, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        long sequence = StreamEvents.getSequence(buffer, offset);
        if (templateId == BookEventDecoder.TEMPLATE_ID) {
            if (Messages.wrapDecoder(bookEvent, buffer, offset).action() == BookAction.ADD) {
                listener.onQueued(
                        marketIndex, sequence, bookEvent.orderId(), bookEvent.priceTicks(), bookEvent.remainingLots());
            } else {
                listener.onReduced(marketIndex, sequence, bookEvent.orderId(), bookEvent.remainingLots());
            }
        } else if (templateId == TradeEventDecoder.TEMPLATE_ID
                && Messages.wrapDecoder(tradeEvent, buffer, offset).kind() != FillKind.DELEVERAGE) {
            listener.onReduced(marketIndex, sequence, tradeEvent.makerOrderId(), tradeEvent.makerRemainingLots());
        }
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
            int runBytes = length + session.takeFollowingEvents(buffer);
            if (frames.capacity() < Integer.BYTES + runBytes) {
                frames = ByteBuffer.allocate(2 * runBytes).order(ByteOrder.LITTLE_ENDIAN);
            }
            frames.limit(Integer.BYTES + runBytes).putInt(0, length);
            buffer.getBytes(offset, frames, Integer.BYTES, runBytes);
            int eventCount = stream.checkEvents(frames, copyOffset -> {
                if (frames.get(copyOffset + TEMPLATE_ID_OFFSET) == BookEventDecoder.TEMPLATE_ID) {
                    timeEvent(marketIndex, copyOffset);
                }
                if (bookListener != null) {
                    reportChange(bookListener, marketIndex, buffer, offset + copyOffset - Integer.BYTES);
                }
                return frames.getLong(copyOffset + SEQUENCE_OFFSET);
            });
            thread.getRecorder().addCount(thread.getPhaseIndex(), Count.FULL_FEED_EVENTS, eventCount);
        }

        @Override
        public void onStreamGap(FeedKind feed, int marketId, boolean isMarked) {
            if (isMarked) {
                endStream(context.plan().findMarketIndex(marketId));
                thread.getRecorder().addCount(thread.getPhaseIndex(), Count.FEED_GAPS, 1);
                if (bookListener != null) {
                    bookListener.onGap(context.plan().findMarketIndex(marketId));
                }
            } else {
                // StreamChecker compares neighboring events, so it misses the loss of a stream's first or last ones.
                context.getViolations().report(Promise.P3, "The feed of marketId=" + marketId + " had an unmarked gap");
            }
        }
    }
}
