package com.lucerna.exchange.archive.replay;

import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.snapshot.ArchivedSnapshot;
import com.lucerna.exchange.archive.snapshot.SnapshotCatalog;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.replay.ReplaySource;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A state from which the archived log can be executed.
 *
 * @param adoptingGeneration see {@link ClusterState#getAdoptingGeneration}
 * @param loader returns nothing if the state's file is damaged
 */
public record StartState(long epoch, long position, int adoptingGeneration, Supplier<Optional<RestoredEpoch>> loader) {
    /** Returns the genesis, if the log starts there, and the snapshots, as far as this release runs their rules. */
    public static List<StartState> listStates(Deployment deployment, ArchivedLog log, SnapshotCatalog catalog) {
        List<StartState> states = new ArrayList<>();
        if (log.listRanges().stream().anyMatch(range -> range.isContinuationOf(0))
                && deployment.listGenerations().contains(1)) {
            ClusterConfig cluster = deployment.loadCluster(1);
            if (RulesVersion.isSupported(cluster.rulesVersion())) {
                states.add(new StartState(0, 0, 0, () -> Optional.of(ReplaySource.createGenesis(deployment, cluster))));
            }
        }
        for (ArchivedSnapshot snapshot : catalog.listSnapshots()) {
            if (RulesVersion.isSupported(snapshot.getCheckpoint().rulesVersion())) {
                states.add(new StartState(
                        snapshot.getCheckpoint().epoch(),
                        snapshot.getPosition(),
                        snapshot.adoptingGeneration(),
                        () -> catalog.loadState(snapshot)));
            }
        }
        return states;
    }
}
