package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.operator.snapshot.peer.PartialSnapshot;
import com.lucerna.exchange.operator.snapshot.peer.SnapshotPeer;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads and decodes a {@link PartialSnapshot} from one peer while that peer saves it. It only saves time: a
 * {@link SnapshotLoader} continues its work if the certified manifest has the same hashes, and otherwise starts afresh.
 */
final class PartialSnapshotLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(PartialSnapshotLoader.class);
    private static final int WINDOW_CHUNKS = 8;

    private final PartialSnapshot partialSnapshot;
    private final SnapshotPeer source;
    private final int connectionNumber;
    private final LoadTarget target;
    private final List<ExpandableArrayBuffer> buffers =
            Stream.generate(ExpandableArrayBuffer::new).limit(WINDOW_CHUNKS).toList();
    private final List<ChunkDescriptor> receivedChunks = new ArrayList<>();
    private int requestedCount;
    private boolean hasFailed;

    PartialSnapshotLoader(PartialSnapshot partialSnapshot, SnapshotPeer source, LoadTarget target) {
        this.partialSnapshot = partialSnapshot;
        this.source = source;
        this.target = target;
        connectionNumber = source.getConnectionNumber();
        LOGGER.info("loading a partial snapshot: epoch={} source={}", partialSnapshot.epoch(), source);
    }

    PartialSnapshot getPartialSnapshot() {
        return partialSnapshot;
    }

    LoadTarget getTarget() {
        return target;
    }

    /** Returns whether the chunks that have been decoded are the first ones of {@code manifest}. */
    boolean isPrefixOf(SnapshotManifest manifest) {
        int loadedCount = target.getLoadedCount();
        return !hasFailed
                && partialSnapshot.rulesVersion() == manifest.getCheckpoint().rulesVersion()
                && loadedCount <= manifest.chunks().size()
                && receivedChunks
                        .subList(0, loadedCount)
                        .equals(manifest.chunks().subList(0, loadedCount));
    }

    /** Replies arrive in order, so none is accepted after an empty one, which also marks the end of the snapshot. */
    void receiveChunk(SnapshotPeer peer, SnapshotFrame frame, DirectBuffer buffer, int offset, int length) {
        int chunkIndex = receivedChunks.size();
        if (peer.equals(source)
                && frame.epoch() == partialSnapshot.epoch()
                && frame.chunkIndex() == chunkIndex
                && chunkIndex < requestedCount
                && length > 0
                && length <= FrozenState.MAX_CHUNK_LENGTH) {
            ExpandableArrayBuffer content = buffers.get(chunkIndex % WINDOW_CHUNKS);
            content.putBytes(0, buffer, offset, length);
            receivedChunks.add(
                    ChunkDescriptor.describeNext(receivedChunks, length, ChunkDescriptor.hashChunk(content, length)));
        }
    }

    /** Loads the next chunk if it has arrived, and returns whether it had. */
    boolean loadNextChunk() {
        int chunkIndex = target.getLoadedCount();
        if (hasFailed || source.getConnectionNumber() != connectionNumber) {
            return false;
        }
        while (requestedCount < chunkIndex + WINDOW_CHUNKS) {
            source.sendRequest(partialSnapshot.epoch(), requestedCount++);
        }
        if (chunkIndex == receivedChunks.size() || !target.isWriteDue()) {
            return false;
        }
        ExpandableArrayBuffer content = buffers.get(chunkIndex % WINDOW_CHUNKS);
        target.writeChunk(receivedChunks.get(chunkIndex), content);
        try {
            target.decodeChunk(receivedChunks.get(chunkIndex), content);
        } catch (StateFormatException | IllegalArgumentException | IndexOutOfBoundsException e) {
            hasFailed = true;
            LOGGER.warn(
                    "cannot decode chunkIndex={} of the partial snapshot of source={}: {}",
                    chunkIndex,
                    source,
                    e.toString());
        }
        return true;
    }
}
