package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.HandoffPlan;

/**
 * The part of a cluster that adopts its predecessor's state. It loads one checkpoint at its start, which shows that it can, and
 * then only the one at SEAL. It imports no entry but the outcome.
 */
public final class StateAdopter {
    private final OperatorSpec spec;
    private final Replica replica;
    private final StateRestorer restorer;
    private final SnapshotService snapshots;
    private final RegistryFeed registry;

    public StateAdopter(
            OperatorSpec spec,
            Replica replica,
            StateRestorer restorer,
            SnapshotService snapshots,
            RegistryFeed registry) {
        this.spec = spec;
        this.replica = replica;
        this.restorer = restorer;
        this.snapshots = snapshots;
        this.registry = registry;
    }

    /** Returns the handoff that this cluster is asked to take. Its state is too old to contain the announcement. */
    HandoffPlan getAnnouncedPlan() {
        ClusterState state = replica.getSubmittedState();
        HandoffPlan announced = registry.getPendingAnnouncement();
        if (announced != null
                && !state.isAborted(announced.announcementId())
                && state.getGeneration() < spec.getGeneration()) {
            return announced;
        }
        return state.getPhase().isPending() ? state.getPlan() : HandoffPlan.NONE;
    }

    /** Replaces the state once the last checkpoint before the handoff is registered. Call it periodically. */
    void loadSealedStateIfDue() {
        HandoffPlan plan = getAnnouncedPlan();
        SnapshotStatus status = snapshots.getStatus();
        long sealedEpoch = plan.handoffEpoch() - 1;
        if (replica.isLoaded()
                && plan.generation() == spec.getGeneration()
                && replica.getBaseEpoch() < sealedEpoch
                && status.registeredEpoch() >= sealedEpoch) {
            restorer.requestLaterState(status.certifiedPosition(), "it adopts the state of epoch=" + sealedEpoch);
        }
    }
}
