package com.lucerna.exchange.simulator.scenario;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.simulator.cluster.OperatorServer;
import com.lucerna.exchange.simulator.cluster.SimulatedCluster;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.function.BooleanSupplier;

/** One attempt to hand the exchange from the active cluster (blue) to a new one (green), as an administrator runs it. */
final class Upgrade {
    /** A moment of the handoff at which a fault can start. */
    enum Step {
        BEFORE_ANNOUNCEMENT,
        ANNOUNCED,
        BEFORE_BOUNDARY,
        BLUE_SEALED,
        GREEN_SEALED,
        BLUE_COMMITTED,
        GREEN_ACTIVE
    }

    private static final long MAX_LAG_MS = 50;

    final SimulatedCluster blue;
    final SimulatedCluster green;
    private final Simulation simulation;
    private final Scheduler scheduler;
    private final Registry registry;
    private long announcementId;
    private long handoffEpoch;

    Upgrade(Simulation simulation, int operatorCount) {
        this(simulation, operatorCount, /* adoptsState= */ false);
    }

    Upgrade(Simulation simulation, int operatorCount, boolean adoptsState) {
        this(simulation, operatorCount, adoptsState, simulation.rulesVersion);
    }

    Upgrade(Simulation simulation, int operatorCount, boolean adoptsState, int rulesVersion) {
        this.simulation = simulation;
        scheduler = simulation.environment.scheduler();
        registry = simulation.environment.registry().getReliableAccess();
        blue = simulation.getActiveCluster();
        green = simulation.createStandby(operatorCount, adoptsState, rulesVersion);
        announcementId = 100L + green.getConfig().generation();
    }

    void startGreen() {
        simulation.startCluster(green);
        waitUntilReady();
    }

    void waitUntilReady() {
        simulation.waitUntil(
                "green to reproduce a digest and catch up",
                () -> green.matchesAllReports(report -> report.hasRecovered()
                        && report.handoff().hasReproducedDigest()
                        && report.handoff().importLagMs() >= 0
                        && report.handoff().importLagMs()
                                < MAX_LAG_MS
                                        + simulation
                                                .environment
                                                .identity()
                                                .getConfig()
                                                .epochLengthMs()));
    }

    /** Announces a handoff that leaves blue at least one whole epoch. */
    void announce() {
        simulation.waitUntil(
                "the registry to close the last announcement",
                () -> registry.getClusters().findPending().isEmpty());
        handoffEpoch = Math.max(getBlueEpoch(), registry.getStatus().latestEpoch() + 1) + 2;
        var announcement = new Announcement(
                simulation.environment.identity().getConfig().exchangeId(),
                announcementId,
                DeploymentIdentities.describeCluster(green.getConfig()),
                green.getConfig().rulesVersion(),
                handoffEpoch,
                green.getConfig().adoptsState());
        scheduler.writeTrace(
                "announcing generation=" + green.getConfig().generation() + " for handoffEpoch=" + handoffEpoch);
        for (int operatorId = 0; operatorId <= blue.getOperators().size() / 2; operatorId++) {
            registry.postApproval(SignedApproval.signApproval(
                    Approval.fromAnnouncement(announcement),
                    operatorId,
                    simulation
                            .environment
                            .identity()
                            .getSigningKey(blue.getConfig().generation(), operatorId)));
        }
        registry.postAnnouncement(SignedAnnouncement.signAnnouncement(
                announcement, simulation.environment.identity().getAdministratorKey()));
    }

    /** Announces the same cluster after an abort. */
    void announceAgain() {
        announcementId += 100;
        announce();
    }

    long getBlueEpoch() {
        return blue.listReports().mapToLong(report -> report.epoch()).max().orElse(0);
    }

    void cancel() {
        blue.getOperators().forEach(operator -> operator.requestAbort(announcementId));
    }

    /** Advances to the very event that reaches {@code step}, or until the handoff is aborted. */
    void runToStep(Step step) {
        BooleanSupplier isReached = switch (step) {
            case BEFORE_ANNOUNCEMENT, BEFORE_BOUNDARY -> () -> true;
            case ANNOUNCED -> () -> hasPhase(blue, HandoffPhase.ANNOUNCED);

            case BLUE_SEALED -> () -> hasPhase(blue, HandoffPhase.SEALED) || hasPhase(blue, HandoffPhase.COMMITTED);
            case GREEN_SEALED -> () -> hasPhase(green, HandoffPhase.SEALED) || hasPhase(green, HandoffPhase.COMMITTED);
            case BLUE_COMMITTED -> () -> hasPhase(blue, HandoffPhase.COMMITTED);
            case GREEN_ACTIVE -> () -> hasPhase(green, HandoffPhase.COMMITTED);
        };
        if (step != Step.BEFORE_ANNOUNCEMENT && step != Step.ANNOUNCED && getBlueEpoch() < handoffEpoch - 1) {
            simulation.waitUntil("the last epoch of blue", () -> getBlueEpoch() >= handoffEpoch - 1);
            long epochLengthMs = simulation.environment.identity().getConfig().epochLengthMs();
            long remainingMs = epochLengthMs - (Scheduler.START_EPOCH_MS + scheduler.getNowMs()) % epochLengthMs;
            simulation.runForMs(
                    Math.max(0, remainingMs - (step == Step.BEFORE_BOUNDARY ? scheduler.drawLogUniform(3, 200) : 2)));
        }
        scheduler.runUntil(
                () -> isReached.getAsBoolean() || hasPhase(blue, HandoffPhase.ABORTED), Simulation.HEALING_TIMEOUT_MS);
    }

    private boolean hasPhase(SimulatedCluster cluster, HandoffPhase phase) {
        return cluster.listReports()
                .anyMatch(report -> report.handoff().announcementId() == announcementId
                        && report.handoff().phase() == phase);
    }

    /** Waits until the registry has the outcome, and returns whether green took over. */
    boolean waitForOutcome() {
        simulation.waitUntil(
                "the registry to learn the outcome", () -> getRegistryState() != ClusterRecord.State.PENDING);
        boolean isCommitted = getRegistryState() == ClusterRecord.State.CONFIRMED;
        simulation.recordOutcome(green, isCommitted);
        return isCommitted;
    }

    private ClusterRecord.State getRegistryState() {
        return registry.getClusters()
                .findAnnouncement(announcementId)
                .orElseThrow()
                .state();
    }

    /** Checks that only one cluster is active, and shuts the other down; a retired blue is first restarted. */
    void finish(boolean isCommitted) {
        SimulatedCluster inactive = isCommitted ? blue : green;
        if (isCommitted) {
            simulation.waitUntil(
                    "blue to report that it can shut down",
                    () -> blue.listReports().anyMatch(report -> report.handoff().canShutDown()));
            blue.getOperators().stream().map(OperatorServer::kill).toList().forEach(Runnable::run);
        }
        for (int remaining = 20; remaining > 0; remaining--) {
            simulation.runForMs(25);
            if (inactive.listReports().anyMatch(report -> report.role() == OperatorRole.LEADER)) {
                simulation
                        .environment
                        .checks()
                        .verdict
                        .report(
                                Promise.P6,
                                "generation=" + inactive.getConfig().generation()
                                        + " takes orders although isCommitted=" + isCommitted);
            }
        }
        simulation.shutDownCluster(inactive);
    }
}
