package com.lucerna.exchange.operator.snapshot.save;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.certification.Certifier;
import com.lucerna.exchange.operator.snapshot.peer.PartialSnapshot;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LeavesWriter;
import com.lucerna.exchange.replication.snapshot.Pacer;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.telemetry.Gauge;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.agrona.CloseHelper;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes, hashes, audits and writes one frozen epoch at a time, one paced disk request in each duty cycle. */
public final class SnapshotSaver {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotSaver.class);
    /** A save should take at most this fraction of an epoch, so that the engine can freeze at the next one. */
    private static final int EPOCH_FRACTION_DENOMINATOR = 3;

    /** Withdrawals wait for the checkpoint, and a restart replays the log since the last one, so a save is paced to end within this time. */
    private static final long MAX_SAVE_NS = TimeUnit.SECONDS.toNanos(15);
    /** A save that is behind its deadline speeds up to at most this rate. */
    private static final long LATE_BYTES_PER_SECOND = 100 * Pacer.BYTES_PER_MIB;
    /** One thread encodes at about twice this rate. Below it, further threads would only take CPUs from the order path. */
    private static final long SHARED_ENCODING_BYTES_PER_SECOND = 64 * Pacer.BYTES_PER_MIB;
    /** A low estimate, for a state that has outgrown its last snapshot. */
    private static final int BYTES_PER_RECORD = 24;
    /** The share of its bytes, as a divisor, for which a block is charged while the log is idle. */
    private static final int IDLE_SPEEDUP = 16;

    private static final long EXPEDITED_BYTES_PER_SECOND = 250 * Pacer.BYTES_PER_MIB;

    /** A save that began at SEAL would take CPUs and the disk from the handoff, for which all clients wait. */
    private static final long HANDOFF_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final NanoClock clock;
    private final SnapshotSettings settings;
    private final SnapshotStore store;
    private final BlockIo io;
    private final Certifier certifier;
    private final BiConsumer<SnapshotManifest, BalanceTree> balanceConsumer;
    private final Gauge savingGauge;
    private final ExpandableArrayBuffer chunkBuffer = new ExpandableArrayBuffer();
    private @Nullable FrozenEpoch delayedEpoch;
    private long delayEndNs;
    private @Nullable Save save;
    private @Nullable LeavesWriter leavesWriter;
    /** The chunk in {@link #chunkBuffer}, of which {@link #writtenBytes} are written. */
    private @Nullable ChunkDescriptor chunk;

    private int writtenBytes;
    private @Nullable ClusterState previousState;
    private long lastDurationMs;

    private record Save(
            FrozenEpoch epoch,
            StateEncoder encoder,
            VolumeFile file,
            Pacer pacer,
            long startNs,
            long deadlineNs,
            long expectedBytes) {}

    public SnapshotSaver(
            NanoClock clock,
            SnapshotSettings settings,
            Metrics metrics,
            SnapshotStore store,
            Certifier certifier,
            BiConsumer<SnapshotManifest, BalanceTree> balanceConsumer) {
        this.balanceConsumer = balanceConsumer;
        this.clock = clock;
        this.settings = settings;
        this.store = store;
        io = new BlockIo(settings.ioBlockKib());
        this.certifier = certifier;
        savingGauge = metrics.createGauge("snapshot_saving", "1 while a snapshot is being saved");
    }

    public long getLastDurationMs() {
        return lastDurationMs;
    }

    public boolean isSaving() {
        return save != null || delayedEpoch != null;
    }

    public List<PartialSnapshot> listPartialSnapshots() {
        if (save == null) {
            return List.of();
        }
        ClusterState state = save.epoch().cluster().copyState();
        return List.of(new PartialSnapshot(
                save.epoch().cluster().getEndedEpoch(), state.getPosition(), state.getRulesVersion()));
    }

    boolean isSavingEpoch(long epoch) {
        return save != null && save.epoch().cluster().getEndedEpoch() == epoch;
    }

    /** Returns a chunk of the save in progress, or null until all of it is in the scratch file. */
    @Nullable
    ChunkDescriptor findWrittenChunk(int chunkIndex) {
        StateEncoder encoder = Objects.requireNonNull(save).encoder();
        int writtenCount = encoder.getChunkCount() - (chunk != null && writtenBytes < chunk.length() ? 1 : 0);
        return chunkIndex < writtenCount ? encoder.getChunk(chunkIndex) : null;
    }

    public boolean isBlockDue() {
        return save == null
                ? delayedEpoch != null && clock.nanoTime() - delayEndNs >= 0
                : save.pacer().isReady();
    }

    public void startSave(FrozenEpoch epoch) {
        abandonSave();
        if (epoch.cluster().copyState().getPhase() == HandoffPhase.SEALED) {
            delayedEpoch = epoch;
            delayEndNs = clock.nanoTime() + HANDOFF_DELAY_NS;
        } else {
            openSave(epoch);
        }
    }

    private void openSave(FrozenEpoch epoch) {
        delayedEpoch = null;
        try {
            long durationNs = chooseDurationNs(epoch.cluster().copyState());
            long expectedBytes = estimateBytes(epoch);
            var pacer = new Pacer(
                    clock,
                    Math.max(
                            settings.saveMibPerSecond() * Pacer.BYTES_PER_MIB,
                            computeBytesPerSecond(expectedBytes, durationNs)));
            var leaves = new LeavesWriter(store.getVolume().create(SnapshotStore.SCRATCH_LEAVES_NAME), io);
            leavesWriter = leaves;
            save = new Save(
                    epoch,
                    new StateEncoder(epoch, page -> {
                        pacer.consumeBytes(page.getLeafCount() * WithdrawalLeaves.LEAF_BYTES);
                        leaves.appendPage(page);
                    }),
                    store.openChunkFile(SnapshotStore.SCRATCH_NAME),
                    pacer,
                    clock.nanoTime(),
                    clock.nanoTime() + durationNs,
                    expectedBytes);
            savingGauge.setValue(1);
        } finally {
            if (save == null) {
                epoch.engine().close();
                abandonSave();
            }
        }
    }

    /** Writes the next block, after encoding its chunk, or finishes. An I/O error abandons the save; the next epoch tries again. */
    public void saveNextBlock(boolean isLogIdle) {
        if (delayedEpoch != null) {
            openSave(delayedEpoch);
        }
        Save current = Objects.requireNonNull(save);
        if (current.pacer().getBytesPerSecond() * (isLogIdle ? IDLE_SPEEDUP : 1) >= SHARED_ENCODING_BYTES_PER_SECOND) {
            current.encoder().startThreads();
        }
        try {
            if (chunk == null || writtenBytes == chunk.length()) {
                chunk = current.encoder().encodeNextChunk(chunkBuffer);
                writtenBytes = 0;
            }
            if (chunk == null) {
                finishSave(current);
            } else {
                int blockBytes = io.writeChunkBlock(current.file(), chunk, chunkBuffer.byteArray(), writtenBytes);
                keepDeadline(current, chunk.fileOffset());
                current.pacer().consumeBytes(isLogIdle ? blockBytes / IDLE_SPEEDUP : blockBytes);
                writtenBytes += blockBytes;
            }
        } catch (UncheckedIOException e) {
            abandonSave();
            throw e;
        }
    }

    /** A pacer does not make up for the time in which this thread encodes or waits for a CPU, so the rate follows what remains. */
    private void keepDeadline(Save current, long savedBytes) {
        long remainingNs = current.deadlineNs() - clock.nanoTime();
        long requiredRate = remainingNs > 0
                ? computeBytesPerSecond(current.expectedBytes() - savedBytes, remainingNs)
                : Long.MAX_VALUE;
        current.pacer().raiseRate(Math.min(requiredRate, LATE_BYTES_PER_SECOND));
    }

    private static long computeBytesPerSecond(long byteCount, long durationNs) {
        return (long) (byteCount * 1e9 / durationNs);
    }

    public void expediteSave() {
        if (save != null) {
            save.pacer().raiseRate(EXPEDITED_BYTES_PER_SECOND);
        }
    }

    public void abandonSave() {
        if (delayedEpoch != null) {
            delayedEpoch.engine().close();
            delayedEpoch = null;
        }
        if (save != null) {
            Save abandoned = save;
            save = null;
            chunk = null;
            savingGauge.setValue(0);
            abandoned.encoder().stopThreads();
            abandoned.epoch().engine().close();
            abandoned.file().close();
        }
        CloseHelper.close(leavesWriter);
        leavesWriter = null;
    }

    private void finishSave(Save current) {
        StateEncoder.EncodedState state =
                current.encoder().finishEncoding(store.getLineage().exchangeId());
        current.epoch().engine().close();
        SnapshotManifest manifest = state.manifest();
        current.file().truncate(manifest.getFileBytes());
        Objects.requireNonNull(leavesWriter).finishFile(state.leafPages());
        abandonSave();
        if (!state.violations().isEmpty() || store.isContradicted(manifest.getCheckpoint())) {
            certifier.rejectCheckpoint(
                    manifest.getCheckpoint(),
                    state.violations().isEmpty()
                            ? "a majority signed a different checkpoint"
                            : "the audit failed: " + String.join("; ", state.violations()));
            store.keepAsEvidence(SnapshotStore.SCRATCH_NAME, manifest);
            return;
        }
        store.commitSnapshot(SnapshotStore.SCRATCH_NAME, manifest);
        certifier.addComputedCheckpoint(manifest.getCheckpoint());
        if (state.balances() != null) {
            balanceConsumer.accept(manifest, state.balances());
        }
        lastDurationMs = TimeUnit.NANOSECONDS.toMillis(clock.nanoTime() - current.startNs());
        LOGGER.info(
                "snapshot saved: epoch={} bytes={} durationMs={}",
                manifest.getEpoch(),
                manifest.getFileBytes(),
                lastDurationMs);
    }

    private long chooseDurationNs(ClusterState state) {
        long durationMs = TimeUnit.NANOSECONDS.toMillis(MAX_SAVE_NS);
        if (previousState != null && state.getEpoch() > previousState.getEpoch()) {
            long epochLengthMs =
                    (state.getTimeMs() - previousState.getTimeMs()) / (state.getEpoch() - previousState.getEpoch());
            durationMs = Math.clamp(epochLengthMs / EPOCH_FRACTION_DENOMINATOR, 1, durationMs);
        }
        previousState = state;
        return TimeUnit.MILLISECONDS.toNanos(durationMs);
    }

    private long estimateBytes(FrozenEpoch epoch) {
        List<SnapshotManifest> manifests = store.getManifests();
        return Math.max(
                manifests.isEmpty() ? 0 : manifests.getFirst().getFileBytes(),
                epoch.engine().getRecordCount() * BYTES_PER_RECORD);
    }
}
