package com.lucerna.exchange.operator.snapshot.restore;

import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.ChunkReader;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.snapshot.SnapshotManifest;
import com.lucerna.exchange.replication.snapshot.StateDecoder;
import com.lucerna.exchange.volume.Volume;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.IntFunction;

/**
 * Loads the newest local snapshot that has a certificate file, on threads of its own, while the operator validates its log
 * and opens its links. It only saves time: the {@link SnapshotRestorer} takes the state if it selects that very snapshot.
 */
public final class SnapshotPreload {
    private final SnapshotManifest manifest;
    private final CompletableFuture<RestoredEpoch> result = new CompletableFuture<>();

    private SnapshotPreload(SnapshotManifest manifest) {
        this.manifest = manifest;
    }

    /** Returns nothing if {@code volume} has no such snapshot. It changes no file. */
    public static Optional<SnapshotPreload> startPreload(
            Volume volume, IntFunction<EngineRestorer> restorerFactory, Executor executor) {
        Optional<SnapshotPreload> preload = findCertifiedManifest(volume).map(SnapshotPreload::new);
        preload.ifPresent(started -> executor.execute(() -> started.loadState(volume, restorerFactory)));
        return preload;
    }

    /** Returns the last entry in the log of {@code generation} that such a snapshot covers, or 0. */
    public static long findCheckpointIndex(Volume volume, int generation) {
        return findCertifiedManifest(volume)
                .map(manifest -> manifest.header().address())
                .filter(address -> address.generation() == generation)
                .map(LogAddress::index)
                .orElse(0L);
    }

    private static Optional<SnapshotManifest> findCertifiedManifest(Volume volume) {
        var files = new SnapshotFiles(volume, new BlockIo(SnapshotSettings.DEFAULTS.ioBlockKib()));
        return files.listEpochs(SnapshotFiles.MANIFEST).descendingSet().stream()
                .filter(files.listEpochs(SnapshotFiles.CERTIFICATE)::contains)
                .flatMap(epoch -> files.findReadableManifest(epoch).stream())
                .findFirst();
    }

    private void loadState(Volume volume, IntFunction<EngineRestorer> restorerFactory) {
        try (var decoder =
                new StateDecoder(restorerFactory.apply(manifest.getCheckpoint().rulesVersion()))) {
            ChunkReader.readChunks(
                    volume,
                    SnapshotFiles.getBaseName(manifest.getEpoch()) + SnapshotFiles.CHUNKS,
                    manifest.chunks(),
                    (chunk, content) -> {
                        if (result.isCancelled()) {
                            throw new CancellationException();
                        }
                        decoder.addChunk(content, chunk.length());
                    });
            RestoredEpoch restored = decoder.finishRestore(manifest.header().address());
            if (!result.complete(restored)) {
                restored.engine().close();
            }
        } catch (RuntimeException | Error e) {
            // The restorer's own load meets the same problem, and reports or repairs it.
            result.completeExceptionally(e);
        }
    }

    /** Returns whether this preload has, or may still have, the state of {@code selected}. */
    boolean canSupply(SnapshotManifest selected) {
        return manifest.equals(selected) && !result.isCompletedExceptionally();
    }

    /** Returns the state once it is loaded. The caller then owns it, and must not call {@link #discardState()}. */
    Optional<RestoredEpoch> pollState() {
        return result.state() == Future.State.SUCCESS ? Optional.of(result.resultNow()) : Optional.empty();
    }

    void discardState() {
        result.cancel(false);
        pollState().ifPresent(restored -> restored.engine().close());
    }
}
