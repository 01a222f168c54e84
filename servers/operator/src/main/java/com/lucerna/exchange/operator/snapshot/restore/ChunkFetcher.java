package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.operator.snapshot.peer.SnapshotPeer;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches a window of chunks from all peers that hold a snapshot, and verifies each against the manifest. */
final class ChunkFetcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(ChunkFetcher.class);
    private static final int MAX_REQUESTS_PER_PEER = 6;
    /** The time without a reply after which a peer's requests go to the other holders. */
    static final long STALL_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final SnapshotManifest manifest;
    private final List<SnapshotPeer> peers;
    private final NanoClock clock;
    private final Map<SnapshotPeer, Long> lastReplyTimesNs = new HashMap<>();
    private final List<SnapshotPeer> stalledPeers = new ArrayList<>();
    private final NavigableMap<Integer, Slot> slots = new TreeMap<>();
    private final Deque<ExpandableArrayBuffer> freeBuffers = new ArrayDeque<>();

    private static final class Slot {
        final ExpandableArrayBuffer buffer;
        final List<SnapshotPeer> failedPeers = new ArrayList<>();

        @Nullable
        SnapshotPeer requestedPeer;

        int connectionNumber;
        long requestTimeNs;
        boolean isVerified;

        Slot(ExpandableArrayBuffer buffer) {
            this.buffer = buffer;
        }

        boolean isRequested() {
            return requestedPeer != null && requestedPeer.getConnectionNumber() == connectionNumber;
        }
    }

    ChunkFetcher(SnapshotManifest manifest, List<SnapshotPeer> peers, NanoClock clock) {
        this.clock = clock;
        this.manifest = manifest;
        this.peers = peers;
    }

    /** Makes sure that the chunks from {@code startIndex} to before {@code endIndex} are received or requested. */
    void requestChunks(int startIndex, int endIndex) {
        for (int index = startIndex;
                index < Math.min(endIndex, manifest.chunks().size());
                index++) {
            Slot slot = slots.computeIfAbsent(
                    index, _ -> new Slot(freeBuffers.isEmpty() ? new ExpandableArrayBuffer() : freeBuffers.remove()));
            if (slot.isVerified || (slot.isRequested() && !detectStall(slot))) {
                continue;
            }
            SnapshotPeer peer = peers.stream()
                    .filter(candidate -> !slot.failedPeers.contains(candidate) && isHolder(candidate))
                    .min(Comparator.<SnapshotPeer, Boolean>comparing(stalledPeers::contains)
                            .thenComparingLong(this::countRequests))
                    .orElse(null);
            if (slot.isRequested() && (peer == null || stalledPeers.contains(peer))) {
                continue;
            }
            if (peer == null || countRequests(peer) >= MAX_REQUESTS_PER_PEER) {
                return;
            }
            slot.requestedPeer = peer;
            slot.connectionNumber = peer.getConnectionNumber();
            slot.requestTimeNs = clock.nanoTime();
            peer.sendRequest(manifest.getEpoch(), index);
        }
    }

    /** Returns whether the peer asked for this chunk is stalled, which it stays until its next reply. */
    private boolean detectStall(Slot slot) {
        SnapshotPeer peer = Objects.requireNonNull(slot.requestedPeer);
        long waitStartNs = Math.max(slot.requestTimeNs, lastReplyTimesNs.getOrDefault(peer, slot.requestTimeNs));
        if (clock.nanoTime() - waitStartNs > STALL_TIMEOUT_NS && !stalledPeers.contains(peer)) {
            stalledPeers.add(peer);
        }
        return stalledPeers.contains(peer);
    }

    boolean hasHolder() {
        return peers.stream().anyMatch(this::isHolder);
    }

    void receiveChunk(SnapshotPeer peer, SnapshotFrame frame, DirectBuffer buffer, int offset, int length) {
        lastReplyTimesNs.put(peer, clock.nanoTime());
        stalledPeers.remove(peer);
        Slot slot = slots.get(frame.chunkIndex());
        if (frame.epoch() != manifest.getEpoch() || slot == null || slot.isVerified) {
            return;
        }
        // A late reply counts too: on a long round trip, every request has moved to another peer before its reply
        // arrives.
        ChunkDescriptor chunk = manifest.chunks().get(frame.chunkIndex());
        if (length == chunk.length()) {
            slot.buffer.putBytes(0, buffer, offset, length);
            slot.isVerified = chunk.verifyChunk(slot.buffer);
        }
        if (slot.isVerified) {
            slot.requestedPeer = null;
        } else if (peer.equals(slot.requestedPeer)) {
            slot.requestedPeer = null;
            LOGGER.warn("peer={} has no valid chunkIndex={} of epoch={}", peer, frame.chunkIndex(), frame.epoch());
            slot.failedPeers.add(peer);
        }
    }

    /** Removes a verified chunk, whose buffer is valid until the next call of {@link #requestChunks}. */
    @Nullable
    ExpandableArrayBuffer pollChunk(int index) {
        Slot slot = slots.get(index);
        if (slot == null || !slot.isVerified) {
            return null;
        }
        slots.remove(index);
        freeBuffers.add(slot.buffer);
        return slot.buffer;
    }

    private boolean isHolder(SnapshotPeer peer) {
        return peer.getSummary().hasSnapshot(manifest.getCheckpoint());
    }

    private long countRequests(SnapshotPeer peer) {
        return slots.values().stream()
                .filter(slot -> peer.equals(slot.requestedPeer) && slot.isRequested())
                .count();
    }
}
