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
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The feeds that a shard gets from one source at a time. The streams' live events are spread over one or more links to that
 * source. A further link carries pages and queries, whose volume therefore never delays a live event.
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

    /**
     * The sizes of these feeds.
     *
     * @param liveLinkCount the number of links for live events
     * @param maxSinkQueueBytes the unread output above which a sink gets no events, and falls behind
     * @param maxBacklogBytes the memory for the events that such sinks lack
     */
    public record Options(int liveLinkCount, long maxSinkQueueBytes, long maxBacklogBytes) {}

    /** {@code links} has the order of {@link #channels}. */
    private record SourceLinks(FeedSource source, List<OperatorLink> links) {}

    private final OperatorLink.Context context;
    private final OperatorLink.Context relayContext;
    private final ClusterLinks cluster;
    private final QueryListener queryListener;
    private final OperatorLink.Handler handler = new Handler();
    private final List<FeedChannel> liveChannels;
    private final List<FeedChannel> channels = new ArrayList<>();
    private final FeedChannel bulkChannel = new FeedChannel();
    private final Long2ObjectHashMap<ResumableStream> streams = new Long2ObjectHashMap<>();
    private final ArrayDeque<Runnable> sequenceQueryRetries = new ArrayDeque<>();
    private final BlockPublisher publisher = new BlockPublisher();
    private final ReplayScheduler replays;
    private final PageSources pageSources;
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
            Options options) {
        replays = new ReplayScheduler(options.maxSinkQueueBytes(), options.maxBacklogBytes(), random);
        liveChannels =
                Stream.generate(FeedChannel::new).limit(options.liveLinkCount()).toList();
        channels.addAll(liveChannels);
        channels.add(bulkChannel);
        this.selector = selector;
        this.context = context;
        this.relayContext = relayContext;
        this.cluster = cluster;
        this.queryListener = queryListener;
        nextSelectionNs = context.clock().nanoTime();
        pageSources = new PageSources(bulkChannel, cluster, context.clock(), this::createLink, this::onChannelClose);
        depth = new DepthFeed(bulkChannel, cluster, random);
        stallTimer = new StallTimer(cluster, nextSelectionNs);
    }

    /** Subscribes to a stream from {@code fromSequence}, or from its next event if that is 0. */
    public Subscription subscribeToStream(FeedSink sink, StreamKind kind, int key, long fromSequence) {
        long streamId = getStreamId(kind.value(), key);
        ResumableStream stream = streams.get(streamId);
        if (stream == null) {
            stream = new ResumableStream(
                    kind,
                    key,
                    liveChannels.get(Math.floorMod(key, liveChannels.size())),
                    pageSources,
                    publisher,
                    replays,
                    () -> streams.remove(streamId));
            streams.put(streamId, stream);
        }
        return stream.subscribe(sink, fromSequence);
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
        replays.continueReplays();
        channels.forEach(FeedChannel::flush);
        pageSources.flush();
    }

    /** Returns the lowest position in the latest statuses that arrived among the live events. */
    long getSourcePosition() {
        long position = Long.MAX_VALUE;
        for (FeedChannel channel : liveChannels) {
            position = Math.min(position, channel.getSourcePosition());
        }
        return position;
    }

    boolean isWorking(long nowNs) {
        return channels.stream().allMatch(channel -> channel.isResponsive(nowNs));
    }

    /** Serves one sink's depth subscriptions if {@code isIdle} or if they are overdue, and returns their count. */
    public int sendDueDepth(long nowNs, boolean isIdle) {
        return depth.sendDueSnapshots(nowNs, isIdle);
    }

    /** Passes the collected events to their subscribers, and returns the number published since the last call. */
    public int publishBlocks() {
        return publisher.publishBlocks();
    }

    public void pollTimers(long nowNs) {

        if (nowNs - nextSelectionNs < 0) {
            return;
        }
        nextSelectionNs = nowNs + SELECTION_INTERVAL_NS;
        updateSource(nowNs);
        channels.forEach(channel -> channel.pollTimers(nowNs));
        pageSources.pollTimers(nowNs);
        stallTimer.addSample(isWorking(nowNs), getSourcePosition(), nowNs);
        depth.sendDueQueries(nowNs);
        replays.scheduleRetry();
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
            nextLinks.links().forEach(link -> link.disconnect("it is no longer the next feed source"));
            nextLinks = null;
        }
        if (nextSource == null) {
            return;
        }
        if (nextLinks == null) {
            nextLinks = new SourceLinks(
                    nextSource,
                    channels.stream().map(_ -> createLink(nextSource)).toList());
        }
        List<OperatorLink> links = nextLinks.links();
        links.forEach(link -> link.pollTimers(nowNs));
        if (nextSource.equals(selected) && links.stream().allMatch(OperatorLink::isOpen)) {
            source = nextSource;
            nextLinks = null;
            for (int index = 0; index < links.size(); index++) {
                channels.get(index).replaceLink(links.get(index));
            }
            links.forEach(handler::onOpen);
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
            // Without the position that ends a page, a later one would claim the events after that page.
            if (records.recordsLength() > 0 || replays.hasStartedPage(channel)) {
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
            int key = route == StreamKind.FILLS.value() ? 0 : OutputRecord.getKey(buffer, offset);
            ResumableStream stream = streams.get(getStreamId(route, key));
            if (stream != null) {
                stream.onEvent(channel, OutputRecord.getSequence(buffer, offset), buffer, messageOffset, messageLength);
            }
            offset = messageOffset + messageLength;
        }
        if (records.position() != 0) {
            onPosition(channel, records.position());
        }
    }

    private void onPosition(FeedChannel channel, long position) {
        // A relay's position covers only the fills.
        channel.advancePosition(channel.isConnectedToRelay() ? 0 : position);
        ResumableStream fills = streams.get(getStreamId(StreamKind.FILLS.value(), 0));
        if (!liveChannels.contains(channel)) {
            replays.onPosition(channel, position);
        } else if (fills != null) {
            fills.onPosition(channel, position);
        }
    }

    private void onStart(FeedChannel channel, StreamStartDecoder start) {
        boolean isFills = start.stream() == StreamKind.FILLS;
        ResumableStream stream = streams.get(getStreamId(start.streamRaw(), isFills ? 0 : start.key()));
        if (stream != null) {
            // For fills, a relay names the first position, and an operator the one before it.
            long cursor = isFills ? Math.max(start.nextSequence(), start.position() + 1) : start.nextSequence();
            stream.onStart(channel, cursor, start.hasGap() == Flag.YES);
        }
    }

    private void onReply(LinkReplyDecoder reply) {
        int offset = reply.limit() + LinkReplyDecoder.replyHeaderLength();
        int length = cluster.getReleasableLength(reply);
        if (DepthFeed.ownsQuery(reply.readId())) {
            depth.onReply(reply.readId(), reply.buffer(), offset, length);
        } else if (SequenceQuery.ownsQuery(reply.readId())) {
            onSequenceReply(reply.readId(), reply.buffer(), offset, length);
        } else {
            queryListener.onFeedReply(reply.readId(), reply.position(), reply.buffer(), offset, length);
        }
    }

    private void onSequenceReply(long queryId, DirectBuffer buffer, int offset, int length) {
        ResumableStream stream = streams.get(SequenceQuery.getStreamId(queryId));
        if (stream == null) {
            return;
        }
        if (length == 0) {
            sequenceQueryRetries.add(stream::sendSequenceQuery);
        } else {
            stream.onNextSequence(SequenceQuery.decodeNextSequence(buffer, offset));
        }
    }

    private void onChannelClose(FeedChannel channel) {
        for (ResumableStream stream : new ArrayList<>(streams.values())) {
            stream.onChannelClose(channel);
        }
        channel.resetPosition();
    }

    private final class Handler implements OperatorLink.Handler {
        /** Returns null for a link to the next source. */
        private @Nullable FeedChannel findChannel(OperatorLink link) {
            for (FeedChannel channel : channels) {
                if (channel.owns(link)) {
                    return channel;
                }
            }
            return pageSources.findFallbackChannel(link);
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
                    if (channels.contains(channel)) {
                        clusterLoad = new ClusterLoad(load.requestsPerSecond(), load.shardCount());
                    }
                }
                case StreamStartDecoder.TEMPLATE_ID -> onStart(channel, wrapDecoder(startDecoder, buffer, offset));
                case LinkReplyDecoder.TEMPLATE_ID -> onReply(wrapDecoder(replyDecoder, buffer, offset));
                default -> {
                    // A status only shows that the link is alive.
                }
            }
        }

        @Override
        public void onClose(OperatorLink link) {
            FeedChannel channel = findChannel(link);
            if (channel != null) {
                onChannelClose(channel);
            }
        }
    }
}
