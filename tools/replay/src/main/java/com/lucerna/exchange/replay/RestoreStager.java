package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the files with which each server on this host starts the new history. */
final class RestoreStager {
    private final Deployment deployment;
    private final RestoreTransaction transaction;
    private final long historyId;
    private final LogSettings settings;

    RestoreStager(Deployment deployment, RestoreTransaction transaction, long historyId) {
        this.deployment = deployment;
        this.transaction = transaction;
        this.historyId = historyId;
        settings = OfflineCommand.loadLogSettings(deployment);
    }

    /**
     * Stages the history of {@code source} for {@code operatorIds} of its generation.
     *
     * @param verifiedEpoch the last registered epoch that {@code source} reproduces
     * @param registered the latest registered checkpoint, or null if there is none
     * @param lostAbort the entry of {@link LostAbort}, or null
     */
    void stageServers(
            DataLocation source,
            List<Integer> operatorIds,
            long verifiedEpoch,
            @Nullable CheckpointCertificate registered,
            @Nullable LogEntry lostAbort) {
        for (int index : deployment.loadManifest().listGatewayIds()) {
            stageGateway(Deployment.getGatewayName(index), source.generation());
        }
        ClusterConfig cluster = deployment.loadCluster(source.generation());
        try (var history = RecordedHistory.openForRestore(deployment, source, registered)) {
            List<DataLocation> targets = new ArrayList<>();
            for (int operatorId : operatorIds) {
                DirectoryOwner owner = describeOwner(cluster, operatorId);
                targets.add(stageOperator(owner, cluster));
                HistoryCopier.copyHistory(
                        history, targets.getLast(), owner.formatOwnerId(), settings, verifiedEpoch, lostAbort);
            }
            long startEpoch =
                    history.findStartSnapshot().map(StoredSnapshot::getEpoch).orElse(0L);
            if (registered != null && registered.checkpoint().epoch() > startEpoch) {
                stageRegisteredSnapshot(history, registered, targets);
            }
        }
        deployment.listGenerations().stream()
                .filter(generation -> generation > source.generation())
                .map(deployment::loadCluster)
                .forEach(this::stageStandby);
    }

    /** A majority holds the registered snapshot after a restore too, which {@code declare-lost} relies on. */
    private static void stageRegisteredSnapshot(
            RecordedHistory history, CheckpointCertificate registered, List<DataLocation> targets) {
        BackupBuilder.writeRegisteredSnapshot(history, registered, targets.getFirst());
        StoredSnapshot snapshot = StoredSnapshot.listSnapshots(
                        targets.getFirst().snapshotDirectory())
                .getLast();
        for (DataLocation target : targets.subList(1, targets.size())) {
            snapshot.copySnapshot(target.snapshotDirectory());
            target.openSnapshotFiles().writeCertificate(registered);
        }
    }

    /** A gateway's saved watermark would make it stop the cluster that no longer has what it released. */
    private void stageGateway(String name, int generation) {
        Path directory = deployment.getDataDirectory(name);
        DirectoryOwner owner = DirectoryOwner.describeServer(deployment, name).withHistoryId(historyId);
        if (!hasOwner(directory, owner)) {
            Path staged = transaction.stageDirectory(directory);
            owner.claimDirectory(staged);
            new RestoredGateway(Deployment.FORMAT_VERSION, generation).saveMarker(staged);
        }
    }

    /** A standby cluster starts again with the empty logs of a new one, and imports the restored history. */
    private void stageStandby(ClusterConfig cluster) {
        for (int operatorId = 0; operatorId < cluster.operators().size(); operatorId++) {
            DirectoryOwner owner = describeOwner(cluster, operatorId);
            Path directory = deployment.getDataDirectory(owner.node());
            if (Files.isDirectory(directory)
                    && OfflineLogReader.hasLog(new DirectVolume(directory))
                    && !hasOwner(directory, owner)) {
                HistoryCopier.writeLog(
                        stageOperator(owner, cluster),
                        owner.formatOwnerId(),
                        settings,
                        new LogAddress(cluster.generation(), 0, 0),
                        _ -> {});
            }
        }
    }

    /** A directory of the new history, which another host may have written, may hold what happened since the restore. */
    private static boolean hasOwner(Path directory, DirectoryOwner owner) {
        return DirectoryOwner.findOwner(directory).filter(owner::equals).isPresent();
    }

    private DirectoryOwner describeOwner(ClusterConfig cluster, int operatorId) {
        return DirectoryOwner.describeOperator(deployment, cluster, operatorId).withHistoryId(historyId);
    }

    private DataLocation stageOperator(DirectoryOwner owner, ClusterConfig cluster) {
        var staged = new DataLocation(
                owner.node(),
                cluster.generation(),
                transaction.stageDirectory(deployment.getDataDirectory(owner.node())),
                transaction.stageDirectory(deployment.getSnapshotDirectory(owner.node())));
        owner.claimDirectory(staged.logDirectory());
        owner.claimDirectory(staged.snapshotDirectory());
        return staged;
    }
}
