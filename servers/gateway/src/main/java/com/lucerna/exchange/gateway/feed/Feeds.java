package com.lucerna.exchange.gateway.feed;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.ClusterLoadDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.protocol.sbe.StreamKind;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamStartDecoder;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The feeds that a shard gets from one source at a time. It holds two links to that source: one for live events, and
 * one for replays and queries, whose volume therefore never delays a live event.
 */
public final class Feeds {
    private static final long SELECTION_INTERVAL_NS = MILLISECONDS.toNanos(5);
    private static final long SOURCE_TIMEOUT_NS = SECONDS.toNanos(1);

    /** Receives the replies to {@link #sendQuery}. */
    public interface QueryListener {
        /** Queries sent before this call may have been lost. */
        void onFeedLinkOpen();

        void onFeedReply(long queryId, long position, DirectBuffer buffer, int offset, int length);
    }

    private record SourceLinks(FeedSource source, OperatorLink live, OperatorLink bulk) {}

    private final OperatorLink.Context context;
    private final OperatorLink.Context relayContext;
    private final ClusterLinks cluster;
    private final QueryListener queryListener;
    private final OperatorLink.Handler handler = new Handler();
    private final FeedChannel liveChannel = new FeedChannel();
    private final FeedChannel bulkChannel = new FeedChannel();
    private final Long2ObjectHashMap<SequencedStream> streams = new Long2ObjectHashMap<>();
    private final FillStream fills = new FillStream(liveChannel, bulkChannel);
    private final ArrayDeque<Runnable> sequenceQueryRetries = new ArrayDeque<>();
    private final BlockPublisher publisher = new BlockPublisher();
    private final ReplayPacer replayPacer;
    private final DepthFeed depth;
    private final StallTimer stallTimer;
    private final StreamRecordsDecoder recordsDecoder = new StreamRecordsDecoder();
    private final StreamStartDecoder startDecoder = new StreamStartDecoder();
    private final LinkReplyDecoder replyDecoder = new LinkReplyDecoder();
    private final FeedSourceSelector selector;
    private @Nullable FeedSource source;
    private @Nullable FeedSource selectedSource;
    private @Nullable SourceLinks nextLinks;
    private ClusterLoad clusterLoad = ClusterLoad.UNKNOWN;
    private long lastWorkingNs;
    private long nextSelectionNs;

    public Feeds(
            OperatorLink.Context context,
            OperatorLink.Context relayContext,
            ClusterLinks cluster,
            FeedSourceSelector selector,
            RandomGenerator random,
            QueryListener queryListener,
            long maxReplayQueueBytes) {
        replayPacer = new ReplayPacer(maxReplayQueueBytes);
        this.selector = selector;
        this.context = context;
        this.relayContext = relayContext;
        this.cluster = cluster;
        this.queryListener = queryListener;
        nextSelectionNs = context.clock().nanoTime();
        depth = new DepthFeed(bulkChannel, cluster, random);
        stallTimer = new StallTimer(cluster, nextSelectionNs);
    }

    /** Subscribes to a market or account stream from {@code fromSequence}, or from its next event if that is 0. */
    public Subscription subscribeToStream(FeedSink sink, StreamKind kind, int key, long fromSequence) {
        long streamId = getStreamId(kind.value(), key);
        SequencedStream stream = streams.get(streamId);
        if (stream == null) {
            stream = new SequencedStream(
                    kind, key, liveChannel, bulkChannel, publisher, replayPacer, () -> streams.remove(streamId));
            streams.put(streamId, stream);
        }
        return stream.subscribe(sink, fromSequence);
    }

    public Subscription subscribeToFills(FeedSink sink, long fromPosition) {
        return fills.subscribe(sink, fromPosition);
    }

    public Subscription subscribeToDepth(FeedSink sink, int marketId, int levelCount, int intervalMs) {
        return depth.subscribe(
                sink, marketId, levelCount, intervalMs, context.clock().nanoTime());
    }

    /** Sends a query that reads some verified position. {@code queryId} must be positive. */
    public void sendQuery(long queryId, int accountId, byte[] query) {
        bulkChannel.sendQuery(queryId, accountId, query);
    }

    /** Handles the leader's reply to a query, and returns false if these feeds did not send that query. */
    public boolean onLeaderReply(long queryId, DirectBuffer buffer, int offset, int length) {
        if (DepthFeed.ownsQuery(queryId)) {
            depth.onLeaderReply(queryId, buffer, offset, length);
        }
        return DepthFeed.ownsQuery(queryId);
    }

    /** Returns the time since the last evidence that these feeds deliver the cluster's events. */
    public long getStallDurationNs() {
        return stallTimer.getDurationNs();
    }

    public ClusterLoad getClusterLoad() {
        return clusterLoad;
    }

    public void flush() {
        liveChannel.flush();
        bulkChannel.flush();
    }

    /** Returns the position in the latest status that arrived among the live events. */
    long getSourcePosition() {
        return liveChannel.getSourcePosition();
    }

    boolean isWorking(long nowNs) {
        return liveChannel.isResponsive(nowNs) && bulkChannel.isResponsive(nowNs);
    }

    /** Serves one sink's depth subscriptions if {@code isIdle} or if they are overdue, and returns their count. */
    public int sendDueDepth(long nowNs, boolean isIdle) {
        return depth.sendDueSnapshots(nowNs, isIdle);
    }

    /** Passes the collected events to their subscribers, and returns whether there were any. */
    public boolean publishBlocks() {
        return publisher.publishBlocks();
    }

    public void pollTimers(long nowNs) {

        if (nowNs - nextSelectionNs < 0) {
            return;
        }
        nextSelectionNs = nowNs + SELECTION_INTERVAL_NS;
        updateSource(nowNs);
        liveChannel.pollTimers(nowNs);
        bulkChannel.pollTimers(nowNs);
        stallTimer.addSample(isWorking(nowNs), getSourcePosition(), nowNs);
        depth.sendDueQueries(nowNs);
        fills.reportProgress();
        replayPacer.resumeReplays();
        while (!sequenceQueryRetries.isEmpty()) {
            sequenceQueryRetries.removeFirst().run();
        }
    }

    /** Leaves the present source only once the links to the next are open, so that no handshake delays an event. */
    private void updateSource(long nowNs) {
        if (isWorking(nowNs) && Objects.equals(selectedSource, source)) {
            lastWorkingNs = nowNs;
        }
        FeedSource selected = selector.selectSource(nowNs - lastWorkingNs < SOURCE_TIMEOUT_NS, nowNs);
        if (!Objects.equals(selected, selectedSource)) {
            selectedSource = selected;
            lastWorkingNs = nowNs;
        }
        FeedSource nextSource = Objects.equals(selected, source) ? selector.getStandbySource() : selected;
        if (nextLinks != null && !nextLinks.source().equals(nextSource)) {
            nextLinks.live().disconnect("it is no longer the next feed source");
            nextLinks.bulk().disconnect("it is no longer the next feed source");
            nextLinks = null;
        }
        if (nextSource == null) {
            return;
        }
        if (nextLinks == null) {
            nextLinks = new SourceLinks(nextSource, createLink(nextSource), createLink(nextSource));
        }
        SourceLinks links = nextLinks;
        links.live().pollTimers(nowNs);
        links.bulk().pollTimers(nowNs);
        if (nextSource.equals(selected) && links.live().isOpen() && links.bulk().isOpen()) {
            source = nextSource;
            nextLinks = null;
            liveChannel.replaceLink(links.live());
            bulkChannel.replaceLink(links.bulk());
            handler.onOpen(links.live());
            handler.onOpen(links.bulk());
        }
    }

    private OperatorLink createLink(FeedSource target) {
        return new OperatorLink(
                isRelay(target.identity()) ? relayContext : context, target.address(), target.identity(), handler);
    }

    static boolean isRelay(PeerIdentity identity) {
        return identity.role() == PeerIdentity.Role.GATEWAY;
    }

    static long getStreamId(int kind, int key) {
        return (long) kind << Integer.SIZE | Integer.toUnsignedLong(key);
    }

    private void onRecords(OperatorLink link, FeedChannel channel, StreamRecordsDecoder records) {
        if (!cluster.isTermCurrent(records.generation(), records.term())) {
            if (records.recordsLength() > 0) {
                link.disconnect("its records are of the superseded term=" + records.term());
            }
            return;
        }
        // An empty frame can follow entries that were never committed.
        if (records.recordsLength() > 0) {
            cluster.recordRevocation(records.revocationPosition());
        }
        DirectBuffer buffer = records.buffer();
        int offset = records.limit() + StreamRecordsDecoder.recordsHeaderLength();
        int endOffset = offset + records.recordsLength();
        while (offset < endOffset) {
            int route = OutputRecord.getRoute(buffer, offset);
            int messageOffset = offset + OutputRecord.HEADER_BYTES;
            int messageLength = OutputRecord.getMessageLength(buffer, offset);
            if (route == StreamKind.FILLS.value()) {
                fills.onEvent(channel, buffer, messageOffset, messageLength);
            } else {
                SequencedStream stream = streams.get(getStreamId(route, OutputRecord.getKey(buffer, offset)));
                if (stream != null) {
                    stream.onEvent(
                            channel, OutputRecord.getSequence(buffer, offset), buffer, messageOffset, messageLength);
                }
            }
            offset = messageOffset + messageLength;
        }
        // A relay's position covers only the fills.
        channel.advancePosition(isRelay(link.getIdentity()) ? 0 : records.position());
        fills.onPosition(channel, records.position());
    }

    private void onStart(FeedChannel channel, StreamStartDecoder start) {
        boolean hasGap = start.hasGap() == Flag.YES;
        if (start.stream() == StreamKind.FILLS) {
            // A relay names the first position, and an operator the one before it.
            boolean hasPosition = !channel.isConnectedToRelay() && start.position() != 0;
            fills.onStart(channel, hasPosition ? start.position() + 1 : start.nextSequence(), hasGap);
            return;
        }
        SequencedStream stream = streams.get(getStreamId(start.streamRaw(), start.key()));
        if (stream != null) {
            stream.onStart(channel, start.nextSequence(), hasGap);
        }
    }

    private void onReply(FeedChannel channel, LinkReplyDecoder reply) {
        int offset = reply.limit() + LinkReplyDecoder.replyHeaderLength();
        int length = cluster.getReleasableLength(reply);
        if (DepthFeed.ownsQuery(reply.readId())) {
            depth.onReply(reply.readId(), reply.buffer(), offset, length);
        } else if (SequenceQuery.ownsQuery(reply.readId())) {
            onSequenceReply(channel, reply.readId(), reply.buffer(), offset, length);
        } else {
            queryListener.onFeedReply(reply.readId(), reply.position(), reply.buffer(), offset, length);
        }
    }

    private void onSequenceReply(FeedChannel channel, long queryId, DirectBuffer buffer, int offset, int length) {
        SequencedStream stream = streams.get(SequenceQuery.getStreamId(queryId));
        if (stream == null) {
            return;
        }
        if (length == 0) {
            sequenceQueryRetries.add(() -> stream.sendSequenceQuery(channel));
        } else {
            stream.onNextSequence(channel, SequenceQuery.decodeNextSequence(buffer, offset));
        }
    }

    private final class Handler implements OperatorLink.Handler {
        /** Returns null for a link to the next source. */
        private @Nullable FeedChannel findChannel(OperatorLink link) {
            if (liveChannel.owns(link)) {
                return liveChannel;
            }
            return bulkChannel.owns(link) ? bulkChannel : null;
        }

        @Override
        public boolean releasesOutputs(OperatorLink link) {
            return findChannel(link) != null;
        }

        @Override
        public void onOpen(OperatorLink link) {
            FeedChannel channel = findChannel(link);
            if (channel == null) {
                return;
            }

            streams.values().forEach(stream -> stream.onChannelOpen(channel));
            fills.onChannelOpen(channel);
            if (channel.equals(bulkChannel)) {
                depth.onChannelOpen(context.clock().nanoTime());
                queryListener.onFeedLinkOpen();
            }
        }

        @Override
        public void onMessage(OperatorLink link, int templateId, DirectBuffer buffer, int offset) {
            FeedChannel channel = findChannel(link);
            if (channel == null) {
                return;
            }
            switch (templateId) {
                case StreamRecordsDecoder.TEMPLATE_ID ->
                    onRecords(link, channel, wrapDecoder(recordsDecoder, buffer, offset));
                case ClusterLoadDecoder.TEMPLATE_ID -> {
                    var load = wrapDecoder(new ClusterLoadDecoder(), buffer, offset);
                    clusterLoad = new ClusterLoad(load.requestsPerSecond(), load.shardCount());
                }
                case StreamStartDecoder.TEMPLATE_ID -> onStart(channel, wrapDecoder(startDecoder, buffer, offset));
                case LinkReplyDecoder.TEMPLATE_ID -> onReply(channel, wrapDecoder(replyDecoder, buffer, offset));
                default -> {
                    // A status only shows that the link is alive.
                }
            }
        }

        @Override
        public void onClose(OperatorLink link) {
            FeedChannel channel = findChannel(link);
            if (channel == null) {
                return;
            }
            for (SequencedStream stream : new ArrayList<>(streams.values())) {
                stream.onChannelClose(channel);
            }
            fills.onChannelClose(channel);
            channel.resetPosition();
        }
    }
}
