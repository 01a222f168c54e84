package com.lucerna.exchange.gateway.cluster;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.protocol.sbe.LinkReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OutputsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamRecordsDecoder;
import com.lucerna.exchange.protocol.sbe.StreamStartDecoder;
import com.lucerna.exchange.transport.Link;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds each frame with outputs, and each witness reply, until the gateway's durable state covers it. Frames leave in the
 * order of their arrival on all links of the shard, so the rest of the shard sees only a longer network delay.
 *
 * <p>A sync that outlasts the hold timeout closes the gate. The shard then has no link to any operator until a sync
 * completes, so clients and operators treat it as a gateway that is cut off.
 */
public final class ReleaseGate {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReleaseGate.class);
    private static final int INITIAL_HELD_BYTES = 16 << 10;
    private static final int MAX_HELD_BYTES = 64 << 20;

    /** A longer interval between polls is a pause of this process, and not of its disk. */
    private static final long MAX_POLL_INTERVAL_NS = MILLISECONDS.toNanos(100);

    /** What the durable state must cover before a frame is delivered. */
    private record Requirement(Watermark entry, ReleasedHash hash) {
        static final Requirement NONE = new Requirement(Watermark.NONE, ReleasedHash.NONE);
    }

    private record HeldFrame(OperatorLink source, Link connection, Requirement requirement) {}

    private record PendingReply(long version, Runnable sender) {}

    private final int shardId;
    private final WatermarkStore store;
    private final Witness witness;
    private final long syncTimeoutNs;
    private final ArrayDeque<HeldFrame> heldFrames = new ArrayDeque<>();
    private final ExpandableRingBuffer heldBytes = new ExpandableRingBuffer(INITIAL_HELD_BYTES, MAX_HELD_BYTES, false);
    private final ArrayDeque<PendingReply> pendingReplies = new ArrayDeque<>();
    private final OutputsDecoder outputsDecoder = new OutputsDecoder();
    private final LinkReplyDecoder replyDecoder = new LinkReplyDecoder();
    private final StreamRecordsDecoder recordsDecoder = new StreamRecordsDecoder();
    private long syncedVersion;
    private long lastPollNs;
    private long stallNs;

    public ReleaseGate(int shardId, WatermarkStore store, long syncTimeoutMs, long nowNs) {
        this.shardId = shardId;
        this.store = store;
        witness = new Witness(store);
        syncTimeoutNs = MILLISECONDS.toNanos(syncTimeoutMs);
        lastPollNs = nowNs;
    }

    Witness getWitness() {
        return witness;
    }

    /** Returns for how long the gateway has awaited its present sync. */
    long getStallNs() {
        return stallNs;
    }

    boolean isClosed() {
        return stallNs >= syncTimeoutNs;
    }

    long getSyncedPosition() {
        return store.getSyncedState().watermark().position();
    }

    /** Witnesses a valid frame. Returns false if the caller may deliver it now; otherwise {@link #poll} does. */
    boolean holdFrame(
            OperatorLink source, Link connection, int templateId, DirectBuffer buffer, int offset, int length) {
        Requirement requirement = recordFrame(templateId, buffer, offset);
        if (requirement == null || (heldFrames.isEmpty() && isSynced(requirement))) {
            return false;
        }
        if (heldBytes.append(buffer, offset, length)) {
            heldFrames.addLast(new HeldFrame(source, connection, requirement));
        } else {
            source.disconnect("the frames that await the watermark's sync exceed maxHeldBytes=" + MAX_HELD_BYTES);
        }
        return true;
    }

    /** Returns null for a frame that reveals nothing to clients, which may overtake the held ones. */
    private @Nullable Requirement recordFrame(int templateId, DirectBuffer buffer, int offset) {
        return switch (templateId) {
            case OutputsDecoder.TEMPLATE_ID -> {
                OutputsDecoder frame = wrapDecoder(outputsDecoder, buffer, offset);
                yield recordEntry(
                        new Watermark(frame.generation(), frame.term(), frame.logIndex(), frame.position()),
                        frame.hashPrefix());
            }
            case StreamRecordsDecoder.TEMPLATE_ID -> {
                StreamRecordsDecoder frame = wrapDecoder(recordsDecoder, buffer, offset);
                yield recordEntry(
                        new Watermark(frame.generation(), frame.term(), frame.logIndex(), frame.position()),
                        frame.hashPrefix());
            }
            case LinkReplyDecoder.TEMPLATE_ID -> {
                LinkReplyDecoder frame = wrapDecoder(replyDecoder, buffer, offset);
                yield frame.replyLength() == 0
                        ? Requirement.NONE
                        : recordEntry(
                                new Watermark(frame.generation(), frame.term(), frame.logIndex(), frame.position()),
                                frame.hashPrefix());
            }
            // It follows a StreamRecords that covers its sequence number.
            case StreamStartDecoder.TEMPLATE_ID -> Requirement.NONE;
            default -> null;
        };
    }

    /** A frame of a superseded term needs no sync, because its receiver discards it. */
    private Requirement recordEntry(Watermark entry, long hashPrefix) {
        if (!witness.isTermCurrent(entry.generation(), entry.term())) {
            return Requirement.NONE;
        }
        var hash = new ReleasedHash(entry.generation(), entry.term(), entry.logIndex(), hashPrefix);
        witness.recordRelease(entry, hash);
        return new Requirement(entry, hash);
    }

    private boolean isSynced(Requirement requirement) {
        return store.getSyncedState().coversEntry(requirement.entry(), requirement.hash());
    }

    /** Runs {@code replySender} once all that has been witnessed so far is durable. */
    void holdReply(Runnable replySender) {
        pendingReplies.addLast(new PendingReply(store.getLatestState().version(), replySender));
    }

    /** Delivers the frames and sends the replies that are now covered, and returns their count. */
    public int poll(long nowNs) {
        updateStall(nowNs);
        int workCount = 0;
        for (; !heldFrames.isEmpty() && isSynced(heldFrames.getFirst().requirement()); workCount++) {
            HeldFrame frame = heldFrames.removeFirst();
            heldBytes.consume(
                    (buffer, offset, _, _) -> {
                        frame.source().deliverFrame(frame.connection(), buffer, offset);
                        return true;
                    },
                    1);
        }
        for (; !pendingReplies.isEmpty() && pendingReplies.getFirst().version() <= syncedVersion; workCount++) {
            pendingReplies.removeFirst().sender().run();
        }
        return workCount;
    }

    private void updateStall(long nowNs) {
        boolean wasClosed = isClosed();
        long version = store.getSyncedState().version();
        boolean isStalled = version == syncedVersion && store.findUnsyncedState() != null;
        stallNs = isStalled ? stallNs + Math.min(nowNs - lastPollNs, MAX_POLL_INTERVAL_NS) : 0;
        syncedVersion = version;
        lastPollNs = nowNs;
        if (isClosed() && !wasClosed) {
            LOGGER.warn(
                    "shard={} stops serving, because the data directory's disk has not synced the watermark", shardId);
        } else if (wasClosed && !isClosed()) {
            LOGGER.info("shard={} serves again, because the watermark is synced", shardId);
        }
    }
}
