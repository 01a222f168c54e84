package com.lucerna.exchange.operator.snapshot.save;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.peer.PeerSummary;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotFrame;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.telemetry.Counter;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends this operator's summary to every connected peer, and serves manifests and chunks at a limited rate. */
public final class SnapshotServer implements LinkListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotServer.class);
    private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long PIN_DURATION_NS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_CLIENTS = 64;
    private static final int MAX_QUEUED_REQUESTS = 256;
    /** No reply is queued on a link above this. */
    private static final long REPLY_WATERMARK_BYTES = 256 << 10;
    /** A link above this has stopped reading even its summaries. */
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    private final NanoClock clock;
    private final SnapshotStore store;
    private final SnapshotSaver saver;
    private final BlockIo io;
    private final Pacer pacer;
    private final Counter servedBytes;
    private final List<Client> clients = new ArrayList<>();
    private final Map<Long, Long> pinDeadlinesNs = new TreeMap<>();
    private final ExpandableArrayBuffer chunkBuffer = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer frameBuffer = new ExpandableArrayBuffer();
    private byte[] summaryBytes = new byte[0];
    private long heartbeatDeadlineNs;

    private record Client(Link link, ArrayDeque<SnapshotFrame> requests) {}

    public SnapshotServer(
            NanoClock clock, SnapshotSettings settings, Metrics metrics, SnapshotStore store, SnapshotSaver saver) {
        this.saver = saver;
        this.clock = clock;
        this.store = store;
        io = new BlockIo(settings.ioBlockKib());
        pacer = new Pacer(clock, settings.serveMibPerSecond() * Pacer.BYTES_PER_MIB);
        servedBytes = metrics.createCounter("snapshot_served_bytes", "Snapshot bytes sent to other operators");
    }

    public void publishSummary(PeerSummary summary) {
        var writer = new CanonicalWriter();
        summary.writeTo(writer);
        byte[] bytes = writer.toBytes();
        if (!Arrays.equals(bytes, summaryBytes)) {
            summaryBytes = bytes;
            broadcastSummary();
        }
    }

    /** Returns the epochs of the snapshots that a peer has read recently. */
    public Set<Long> getPinnedEpochs() {
        pinDeadlinesNs.values().removeIf(deadlineNs -> deadlineNs <= clock.nanoTime());
        return pinDeadlinesNs.keySet();
    }

    /** Returns whether an operator of a later generation is connected. */
    public boolean hasStandbyClient() {
        return clients.stream()
                .map(client -> client.link().getPeer())
                .anyMatch(peer -> peer.role() == PeerIdentity.Role.OPERATOR
                        && peer.generation() > store.getLineage().cluster().generation());
    }

    public int doWork() {
        if (clock.nanoTime() >= heartbeatDeadlineNs) {
            broadcastSummary();
        }
        for (int index = 0; index < clients.size(); index++) {
            Client client = clients.get(index);
            if (!client.requests().isEmpty()
                    && !isAwaitingSave(client.requests().element())
                    && client.link().getQueuedBytes() <= REPLY_WATERMARK_BYTES
                    && pacer.isReady()) {
                clients.add(clients.remove(index)); // Round robin.
                serveRequest(client.link(), client.requests().remove());
                return 1;
            }
        }
        return 0;
    }

    @Override
    public void onOpen(Link link) {
        PeerIdentity.Role role = link.getPeer().role();
        if ((role != PeerIdentity.Role.OPERATOR && role != PeerIdentity.Role.ARCHIVE)
                || clients.size() >= MAX_CLIENTS) {
            LOGGER.warn("refusing a snapshot link: peer={} clientCount={}", link.getPeer(), clients.size());
            link.close();
            return;
        }
        var client = new Client(link, new ArrayDeque<>());
        link.setAttachment(client);
        clients.add(client);
        sendSummary(link);
    }

    @Override
    public void onFrame(Link link, DirectBuffer buffer, int offset, int length) {
        if (!(link.getAttachment() instanceof Client client)) {
            return;
        }
        try {
            SnapshotFrame frame = SnapshotFrame.decodeHeader(buffer, offset, length);
            if (frame.type() != SnapshotFrame.REQUEST || client.requests().size() >= MAX_QUEUED_REQUESTS) {
                throw new IllegalArgumentException("type=" + frame.type() + " queuedRequests="
                        + client.requests().size());
            }
            client.requests().add(frame);
        } catch (IllegalArgumentException e) {
            LOGGER.warn("closing the snapshot link of peer={}: {}", link.getPeer(), e.getMessage());
            link.close();
        }
    }

    @Override
    public void onClose(Link link, String reason) {
        clients.removeIf(client -> client.link().equals(link));
    }

    private void broadcastSummary() {
        heartbeatDeadlineNs = clock.nanoTime() + HEARTBEAT_INTERVAL_NS;
        clients.forEach(client -> sendSummary(client.link()));
    }

    private void sendSummary(Link link) {
        if (link.getQueuedBytes() > MAX_QUEUED_BYTES) {
            link.close();
        } else if (summaryBytes.length > 0) {
            new SnapshotFrame(SnapshotFrame.SUMMARY, 0, 0)
                    .sendFrame(link, summaryBytes, summaryBytes.length, frameBuffer);
        }
    }

    private boolean isPartialSnapshotRequest(SnapshotFrame request) {
        return request.chunkIndex() >= 0
                && saver.isSavingEpoch(request.epoch())
                && store.getManifest(request.epoch()) == null;
    }

    private boolean isAwaitingSave(SnapshotFrame request) {
        return isPartialSnapshotRequest(request) && saver.findWrittenChunk(request.chunkIndex()) == null;
    }

    private void serveRequest(Link link, SnapshotFrame request) {
        SnapshotManifest manifest = store.getManifest(request.epoch());
        int length = 0;
        if (manifest != null) {
            pinDeadlinesNs.put(request.epoch(), clock.nanoTime() + PIN_DURATION_NS);
            length = loadPayload(manifest, request.chunkIndex());
        } else if (isPartialSnapshotRequest(request)) {
            length = readChunk(
                    SnapshotStore.SCRATCH_NAME, Objects.requireNonNull(saver.findWrittenChunk(request.chunkIndex())));
        }
        servedBytes.add(length);
        new SnapshotFrame(SnapshotFrame.REPLY, request.epoch(), request.chunkIndex())
                .sendFrame(link, chunkBuffer.byteArray(), length, frameBuffer);
    }

    /** Fills the chunk buffer and returns the length, or 0 on failure. */
    private int loadPayload(SnapshotManifest manifest, int chunkIndex) {
        if (chunkIndex == SnapshotFrame.MANIFEST_INDEX) {
            var writer = new CanonicalWriter();
            manifest.writeTo(writer);
            byte[] bytes = writer.toBytes();
            chunkBuffer.putBytes(0, bytes);
            return bytes.length;
        }
        if (chunkIndex < 0 || chunkIndex >= manifest.chunks().size()) {
            return 0;
        }
        return readChunk(
                SnapshotFiles.getBaseName(manifest.getEpoch()) + SnapshotFiles.CHUNKS,
                manifest.chunks().get(chunkIndex));
    }

    private int readChunk(String fileName, ChunkDescriptor chunk) {
        pacer.consumeBytes(chunk.length());
        try (VolumeFile file = store.getVolume().open(fileName)) {
            if (io.readVerifiedChunk(file, chunk, chunkBuffer)) {
                return chunk.length();
            }
            store.reportDamage(fileName, "invalid chunk at fileOffset=" + chunk.fileOffset());
        } catch (UncheckedIOException e) {
            store.reportDamage(fileName, "cannot read fileOffset=" + chunk.fileOffset() + ": " + e);
        }
        return 0;
    }
}
