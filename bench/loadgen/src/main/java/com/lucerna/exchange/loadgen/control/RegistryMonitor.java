package com.lucerna.exchange.loadgen.control;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.RegistryChecker;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.client.ExchangeStatistics;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RegistryCalls;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Watches the run's checkpoints in the registry, and tests that it refuses those that it must. Thread-safe. */
final class RegistryMonitor {
    private static final double DEFAULT_WAIT_SECONDS = 30;

    private final RunContext context;
    private final Registry registry;
    private final ClusterMonitor cluster;
    private final RegistryChecker checker;
    private final TreeSet<Long> registeredEpochs = new TreeSet<>();

    RegistryMonitor(RunContext context, Registry registry, ClusterMonitor cluster) {
        this.context = context;
        this.registry = registry;
        this.cluster = cluster;
        checker = new RegistryChecker(context.getViolations());
    }

    /** Reads the last few checkpoints and any newer ones. An unavailable registry is read again at the next call. */
    void pollRegistry() {
        try {
            readCheckpoints(Math.max(cluster.convertEpoch(0), getLatestEpoch() - 3));
        } catch (RegistryUnavailableException _) {
            // The time until the registry returns counts towards checkpoint_registered_s.
        }
    }

    synchronized long getLatestEpoch() {
        return registeredEpochs.isEmpty() ? cluster.convertEpoch(0) : registeredEpochs.last();
    }

    /** Waits for the checkpoint of the last epoch that ended during the run, and checks the registry's totals. */
    void finishMonitoring(Supplier<ExchangeStatistics> statistics) {
        Workload workload = context.getWorkload();
        long lastEpoch = cluster.convertEpoch((long) Math.ceil(
                        workload.getDurationSeconds() / workload.cluster().epochSeconds())
                - 1);
        double waitSeconds =
                Math.max(DEFAULT_WAIT_SECONDS, workload.upperBounds().getOrDefault("checkpoint_registered_s", 0.0));
        Waits.pollUntil(Duration.ofSeconds((long) waitSeconds), () -> getLatestEpoch() >= lastEpoch);
        RegistryCalls.runWithRetries(() -> readCheckpoints(cluster.convertEpoch(0)));
        RegistryStatus status = RegistryCalls.callWithRetries(registry::getStatus);
        long withdrawnTotal = statistics.get().withdrawnTotal();
        ClusterHistory history = RegistryCalls.callWithRetries(registry::getClusters);
        synchronized (this) {
            for (long epoch = cluster.convertEpoch(0) + 1; epoch <= lastEpoch; epoch++) {
                if (!registeredEpochs.contains(epoch)) {
                    context.observations()
                            .addInterval(
                                    Metric.CHECKPOINT,
                                    cluster.getEpochEndSeconds(epoch),
                                    Double.POSITIVE_INFINITY,
                                    (double) epoch);
                }
            }
            checker.checkVault(status.vaultBalance(), status.depositedTotal(), status.paidTotal(), withdrawnTotal);
            history.records().stream()
                    .filter(record -> record.state() != ClusterRecord.State.ABORTED)
                    .map(ClusterRecord::announcement)
                    .forEach(announcement -> checker.checkHandoff(
                            announcement.handoffEpoch(), announcement.cluster().generation()));
        }
    }

    /** Submits a second, different checkpoint for the latest epoch, signed by all operators of its cluster. */
    void submitConflictingCheckpoint() {
        RegistryCalls.callWithRetries(registry::findLatestCheckpoint)
                .map(CheckpointCertificate::checkpoint)
                .ifPresent(latest -> {
                    if (submitCheckpoint(latest, latest.generation(), latest.epoch())
                            .isEmpty()) {
                        context.getViolations()
                                .report(
                                        Promise.P5,
                                        "The registry accepted a second checkpoint for epoch=" + latest.epoch());
                    }
                });
    }

    void submitOldClusterCheckpoint(long runEpoch) {
        long epoch = cluster.convertEpoch(runEpoch);
        int newGeneration = RegistryCalls.callWithRetries(registry::getClusters)
                .getRecordForEpoch(epoch)
                .announcement()
                .cluster()
                .generation();
        int oldGeneration = context.deployment().loadCluster(newGeneration).sourceGeneration();
        Optional<CheckpointCertificate> latest = RegistryCalls.callWithRetries(registry::findLatestCheckpoint);
        if (oldGeneration == 0 || latest.isEmpty()) {
            context.observations()
                    .addMissedExpectation("old_cluster_checkpoint: no cluster has taken over by epoch=" + runEpoch);
            return;
        }
        RefusalCode code = submitCheckpoint(latest.get().checkpoint(), oldGeneration, epoch)
                .orElse(null);
        if (code == null) {
            context.getViolations()
                    .report(
                            Promise.P6,
                            "The registry accepted a checkpoint of generation=" + oldGeneration + " for epoch="
                                    + epoch);
        } else if (code != RefusalCode.WRONG_CLUSTER && code != RefusalCode.CONFLICTING_CHECKPOINT) {
            context.observations()
                    .addMissedExpectation(
                            "old_cluster_checkpoint: refused for another reason than its cluster, with code=" + code);
        }
    }

    /** Returns the reason for the refusal, or nothing if the registry accepted the checkpoint. */
    private Optional<RefusalCode> submitCheckpoint(Checkpoint model, int generation, long epoch) {
        Deployment deployment = context.deployment();
        var checkpoint = new Checkpoint(
                model.exchangeId(),
                generation,
                epoch,
                model.inputPosition() + 1,
                model.rulesVersion(),
                model.outputHash(),
                model.stateDigest(),
                new WithdrawalTree(List.of()).getRoot(),
                model.depositCursor(),
                model.depositedTotal());
        List<MemberSignature> signatures = Node.listOperators(deployment, generation).stream()
                .map(node -> MemberSignature.signStatement(
                        node.id(), DeploymentIdentities.loadSigningKey(deployment, node.getName()), checkpoint))
                .toList();
        try {
            RegistryCalls.runWithRetries(() -> registry.postCheckpoint(
                    new CheckpointSubmission(new CheckpointCertificate(checkpoint, signatures), List.of())));
            return Optional.empty();
        } catch (RegistryRefusalException e) {
            return Optional.of(e.getCode());
        }
    }

    private void readCheckpoints(long afterEpoch) {
        for (CheckpointCertificate certificate : registry.getCheckpoints(afterEpoch, Registry.MAX_PAGE_LENGTH)) {
            recordCheckpoint(certificate.checkpoint());
        }
    }

    private synchronized void recordCheckpoint(Checkpoint checkpoint) {
        long epoch = checkpoint.epoch();
        checker.checkCheckpoint(epoch, checkpoint.generation(), checkpoint.inputPosition(), checkpoint);
        double endSeconds = cluster.getEpochEndSeconds(epoch);
        if (registeredEpochs.add(epoch) && endSeconds < context.getWorkload().getDurationSeconds()) {
            context.observations()
                    .addInterval(Metric.CHECKPOINT, endSeconds, context.clock().getRunSeconds(), (double) epoch);
        }
    }
}
