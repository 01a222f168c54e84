package com.lucerna.exchange.archive.snapshot;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Fetches the snapshot of one checkpoint from one operator, a chunk at a time, and verifies it without loading it. */
public final class SnapshotDownload implements LinkListener {
    private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Receives the verified chunks in order. */
    public interface ChunkSink {
        void addChunk(SnapshotManifest manifest, int chunkIndex, ExpandableArrayBuffer content);
    }

    private final Checkpoint checkpoint;
    private final ChunkSink sink;
    private final NanoClock clock;
    private final Pacer pacer;
    private final Link link;
    private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    private @Nullable SnapshotManifest manifest;
    private int nextChunkIndex = SnapshotFrame.MANIFEST_INDEX;
    private boolean isRequestDue;
    private long deadlineNs;
    private @Nullable String failure;

    public SnapshotDownload(
            Network network,
            ClusterMember source,
            Checkpoint checkpoint,
            NanoClock clock,
            int mibPerSecond,
            ChunkSink sink) {
        this.checkpoint = checkpoint;
        this.sink = sink;
        this.clock = clock;
        pacer = new Pacer(clock, mibPerSecond * Pacer.BYTES_PER_MIB);
        deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
        link = network.connect(
                InetSocketAddress.createUnresolved(source.host(), source.snapshotPort()), LinkKind.INTERNAL, this);
    }

    /** Sends the next request when the rate allows it, and ends a download whose source is silent. */
    public void advanceDownload() {
        if (isRequestDue && pacer.isReady()) {
            isRequestDue = false;
            deadlineNs = clock.nanoTime() + REPLY_TIMEOUT_NS;
            new SnapshotFrame(SnapshotFrame.REQUEST, checkpoint.epoch(), nextChunkIndex)
                    .sendFrame(link, new byte[0], 0, buffer);
        } else if (!isRequestDue && clock.nanoTime() - deadlineNs > 0) {
            abandonDownload("no reply for chunkIndex=" + nextChunkIndex);
        }
    }

    public boolean isComplete() {
        return manifest != null && nextChunkIndex == manifest.chunks().size();
    }

    /** Returns why the download ended before it was complete, or null. */
    public @Nullable String getFailure() {
        return failure;
    }

    public void abandonDownload(String reason) {
        failure = failure == null && !isComplete() ? reason : failure;
        link.close();
    }

    @Override
    public void onOpen(Link opened) {
        isRequestDue = true;
    }

    @Override
    public void onFrame(Link source, DirectBuffer frame, int offset, int length) {
        try {
            if (SnapshotFrame.decodeHeader(frame, offset, length).type() == SnapshotFrame.REPLY) {
                acceptReply(frame, offset + SnapshotFrame.HEADER_BYTES, length - SnapshotFrame.HEADER_BYTES);
            }
        } catch (IllegalArgumentException | UncheckedIOException e) {
            abandonDownload("chunkIndex=" + nextChunkIndex + " failed: " + e);
        }
    }

    private void acceptReply(DirectBuffer payload, int offset, int length) {
        if (manifest == null) {
            manifest = SnapshotManifest.readFrom(SnapshotFrame.createReader(payload, offset, length));
            if (!manifest.getCheckpoint().equals(checkpoint)) {
                throw new IllegalArgumentException("the manifest has another checkpoint");
            }
        } else {
            ChunkDescriptor chunk = manifest.chunks().get(nextChunkIndex);
            buffer.putBytes(0, payload, offset, length);
            if (length != chunk.length() || !chunk.verifyChunk(buffer)) {
                throw new IllegalArgumentException("the reply of length=" + length + " is not the manifest's chunk");
            }
            sink.addChunk(manifest, nextChunkIndex, buffer);
        }
        pacer.consumeBytes(length);
        nextChunkIndex++;
        isRequestDue = !isComplete();
        if (isComplete()) {
            link.close();
        }
    }

    @Override
    public void onClose(Link closed, String reason) {
        abandonDownload(reason);
    }
}
