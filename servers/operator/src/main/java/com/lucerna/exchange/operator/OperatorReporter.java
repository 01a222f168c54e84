package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.execution.EngineAgent;
import com.lucerna.exchange.operator.execution.EngineStallDetector;
import com.lucerna.exchange.operator.feed.FeedAgent;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.telemetry.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;

/** Builds the {@link OperatorReport} on the consensus agent's thread, and publishes it to others and as metrics. */
final class OperatorReporter {
    private static final long RATE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long MAX_CLOCK_OFFSET_MS = 250;

    private final OperatorSpec spec;
    private final RaftLog log;
    private final NanoClock clock;
    private final ConsensusParts consensus;
    private final RaftNode raft;
    private final Replica replica;
    private final EngineAgent engine;
    private final FeedAgent feed;
    private final RecoveryAlarms recoveryAlarms;
    private final EngineStallDetector stallDetector = new EngineStallDetector();
    private volatile OperatorReport report;
    private long rateStartNs;
    private long rateStartCount;
    private long requestsPerSecond;

    OperatorReporter(
            OperatorSpec spec, AgentRuntime runtime, ConsensusParts consensus, EngineAgent engine, FeedAgent feed) {
        this.spec = spec;
        this.log = consensus.log;
        this.clock = runtime.nanoClock();
        this.consensus = consensus;
        this.raft = consensus.raft;
        this.replica = consensus.replica;
        this.engine = engine;
        this.feed = feed;
        recoveryAlarms = new RecoveryAlarms(spec, raft);
        rateStartNs = clock.nanoTime();
        report = createReport();
        registerGauges(runtime.metrics());
    }

    OperatorReport getReport() {
        return report;
    }

    void updateReport() {
        stallDetector.recordSample(
                engine.getPendingSlotSequence(),
                replica.getHasher().getEngineStatus().getPosition() + 1,
                clock.nanoTime());
        long elapsedNs = clock.nanoTime() - rateStartNs;
        if (elapsedNs >= RATE_INTERVAL_NS) {
            long newCount = feed.getExecutedRequestCount() - rateStartCount;
            requestsPerSecond = newCount * 1000 / TimeUnit.NANOSECONDS.toMillis(elapsedNs);
            rateStartNs += elapsedNs;
            rateStartCount += newCount;
        }
        report = createReport();
    }

    OperatorReport createReport() {
        return new OperatorReport(
                OperatorReport.FORMAT_VERSION,
                spec.getGeneration(),
                spec.operatorId(),
                RulesVersion.CURRENT,
                MessageVersions.LATEST,
                consensus.status.getOrderStatus().role(),
                replica.getControlEntries().isActivated()
                        && !replica.getControlEntries().isRetired(),
                raft.getTerm(),
                replica.getSubmittedState().getEpoch(),
                replica.getProgress().getVerifiedPosition(),
                consensus.status.getOrderStatus().admission(),
                consensus.orderPort.getConnectedShardCount(),
                consensus.logClock.getClockOffsetMs(),
                new OperatorReport.Service(
                        consensus.health.isConnected(),
                        consensus.gateways.getReachedCount(),
                        TimeUnit.NANOSECONDS.toMicros(consensus.health.getServiceDelayNs()),
                        raft.getLeaderChangeReason(),
                        consensus.peerMajority.hasMajority(consensus.clock.nanoTime()),
                        consensus.health.isLeadershipRequested()),
                describeLog(),
                describeExecution(),
                consensus.snapshots.getStatus(),
                describeHandoff(),
                consensus.standbys.getArchivePin().getProgress(),
                listAlarms(),
                recoveryAlarms.listAwaitedServers());
    }

    private OperatorReport.Log describeLog() {
        return new OperatorReport.Log(
                raft.getLeaderId(),
                raft.getRecoveryState(),
                consensus.raftEvents.getElectionCount(),
                TimeUnit.NANOSECONDS.toMillis(raft.getElectionTimeoutNs()),
                log.getBaseIndex(),
                log.getLastIndex(),
                log.getDurableIndex(),
                raft.getCommitIndex(),
                replica.getProgress().getHashedIndex(),
                replica.getProgress().getVerifiedIndex(),
                consensus.logSpace.getFreeBytes());
    }

    private OperatorReport.Execution describeExecution() {
        return new OperatorReport.Execution(
                replica.isLoaded(),
                replica.getSubmittedState().getRulesVersion(),
                replica.getHasher().getEngineStatus().getPosition(),
                replica.getHasher().getEngineStatus().getTimeMs(),
                stallDetector.getStalledPosition(),
                feed.getExecutedRequestCount(),
                requestsPerSecond,
                engine.getStateBytes(),
                engine.getRestingOrderCount(),
                engine.getMaxCheckpointStallNs(),
                replica.getEpochMeter().getStartTimeMs(),
                replica.getHasher()
                        .getEngineStatus()
                        .getNextEpochEndMs(replica.getHasher().getEngineStatus().getTimeMs()),
                consensus.restorer.getDivergenceCount(),
                consensus.verifier.listDisagreeingOperators());
    }

    private OperatorReport.Handoff describeHandoff() {
        ClusterState state = replica.getSubmittedState();
        long handoffEpoch = state.getPlan().handoffEpoch();
        long registeredEpoch = consensus.snapshots.getStatus().registeredEpoch();
        boolean isSuccessorActive = consensus.standbys.getActiveSuccessor() >= state.getGeneration();
        boolean isImporting =
                consensus.importer != null && !replica.getControlEntries().isActivated();
        return new OperatorReport.Handoff(
                state.getPhase(),
                state.getPlan().announcementId(),
                state.getPlan().generation(),
                handoffEpoch,
                state.getAbortedCount(),
                consensus.coordinator.getLastPauseUs(),
                consensus.coordinator.getLastAbortReason(),
                isImporting && consensus.importer != null ? consensus.importer.getLagMs() : -1,
                consensus.importer != null && consensus.importer.hasReproducedDigest(),
                isImporting && consensus.importer != null ? consensus.importer.getMissingShardCount() : 0,
                consensus.coordinator.isSuccessorConfirmed(spec.getGeneration())
                        || (state.getGeneration() > spec.getGeneration()
                                && isSuccessorActive
                                && registeredEpoch >= handoffEpoch - 1),
                replica.getControlEntries().isActivated()
                        && replica.getControlEntries().isRetired()
                        && consensus.standbys.getArchivePin().getWatermark().awaitsArchive()
                        && consensus.standbys.getArchivePin().isUnarchived(state.getPosition()),
                isImporting && consensus.standbyHealth.hasDiverged(),
                isImporting ? consensus.standbyHealth.listBlockingDefects() : List.of(),
                consensus.standbys.listUnusableGenerations());
    }

    private List<String> listAlarms() {
        List<String> alarms = new ArrayList<>();
        stallDetector.findAlarm().ifPresent(alarms::add);
        if (consensus.raftEvents.isRecoveryUnconfirmed()) {
            alarms.add("Recovery ended without a server that was declared lost; a rollback could be undetected.");
        }
        if (!replica.getControlEntries().isRetired()) {
            if (consensus.peerProtocol.isMembershipOutdated()) {
                alarms.add(
                        "A peer has a later manifest.toml, with other servers. After a start, this operator votes only once its host has the current bundle.");
            }
            recoveryAlarms.addAlarms(alarms);
            consensus.stateMonitor.addAlarms(alarms);
            consensus.sequencer.getStateMemory().addAlarms(alarms);
            consensus.witnesses.addAlarms(alarms, clock.nanoTime());
        }
        int rulesVersion = replica.getSubmittedState().getRulesVersion();
        if (consensus.sequencer.isAccepting() && rulesVersion < RulesVersion.CURRENT) {
            alarms.add("The exchange runs rulesVersion=" + rulesVersion
                    + ", which has known faults. Run 'lucerna upgrade raise-rules' to reach rulesVersion="
                    + RulesVersion.CURRENT + ".");
        }
        List<Integer> outdatedGateways = consensus.orderPort.listOutdatedGateways();
        if (!outdatedGateways.isEmpty()) {
            alarms.add("The gateway indexes=" + outdatedGateways + " run a build without rulesVersion=" + rulesVersion
                    + ", and serve no client until they are upgraded.");
        }
        if (consensus.restorer.getDivergenceCount() > 0) {
            alarms.add("This operator diverged: " + consensus.restorer.getLastDivergence());
        }
        if (consensus.restorer.getDivergenceCount() == 0
                && !replica.getControlEntries().isActivated()
                && consensus.importer != null
                && consensus.snapshots.hasDivergenceEvidence()) {
            alarms.add("This operator diverged before its last start; see the evidence files beside its snapshots.");
        }
        if (replica.getControlEntries().isSuspended()) {
            alarms.add("A server says that a later cluster is active; this operator waits for the registry's answer.");
        }
        for (int peerId : consensus.verifier.listDisagreeingOperators()) {
            alarms.add("Operator id=" + peerId + " reports another output hash.");
        }
        for (String fileName : consensus.snapshots.getStatus().damagedFiles()) {
            alarms.add("The snapshot file=" + fileName + " was damaged; check this operator's disk.");
        }
        // A stalled engine stops checkpoints and archives too, and their alarms would name a wrong cause.
        if (!stallDetector.isStalled()) {
            addPruningAlarms(alarms);
        }
        if (Math.abs(consensus.logClock.getClockOffsetMs()) > MAX_CLOCK_OFFSET_MS) {
            alarms.add("The clock differs from the cluster's by offsetMs=" + consensus.logClock.getClockOffsetMs());
        }
        if (!replica.getControlEntries().isRetired()) {
            consensus.health.addAlarms(alarms);
        }
        if (raft.getRole() == RaftRole.LEADER && !replica.getControlEntries().isRetired()) {
            addLeaderAlarms(alarms);
        }
        alarms.addAll(consensus.snapshots.listCheckpointAlarms());
        return alarms;
    }

    private void addPruningAlarms(List<String> alarms) {
        // An operator that recovers or is partitioned misses the archives' progress. A retired one, or one with a full
        // log, may have no leader, but the statuses of its peers carry that progress too.
        boolean isInformed = raft.hasLiveLeader()
                || replica.getControlEntries().isRetired()
                || (consensus.logSpace.isExhausted() && consensus.peerMajority.hasReportsOfMajority(clock.nanoTime()));
        if (isInformed && consensus.restorer.isAwaitingLog() && consensus.logSpace.isExhausted()) {
            alarms.add(
                    "The full log has entries that no archive has, so no snapshot replaces it. Start the archive. Only if its disk is lost for good, run '"
                            + ArchivePin.DECLARATION_COMMAND + "'.");
        }
        boolean reportsArchives = raft.isRecovered() && isInformed;
        if (reportsArchives) {
            consensus
                    .standbys
                    .getArchivePin()
                    .findAlarm(replica.getProgress().getVerifiedPosition(), clock.nanoTime())
                    .ifPresent(alarms::add);
        }
        if (reportsArchives && replica.getControlEntries().isActivated()) {
            consensus
                    .standbys
                    .getArchivePin()
                    .getSecondCopyPin()
                    .findAlarm(consensus.log.getBaseIndex(), clock.nanoTime())
                    .ifPresent(alarms::add);
        }
        if (consensus.logSpace.isAlarmDue()) {
            alarms.add("The log has freeBytes=" + consensus.logSpace.getFreeBytes() + " of budgetBytes="
                    + consensus.logSpace.getBudgetBytes() + " until a checkpoint is signed and archived.");
        }
    }

    private void addLeaderAlarms(List<String> alarms) {
        long voterCount = 1
                + IntStream.range(0, spec.getOperatorCount())
                        .filter(peerId -> consensus.peers.isConnected(peerId)
                                && raft.isVoter(peerId)
                                && consensus.stateMonitor.hasRecentPeerState(peerId))
                        .count();
        if (voterCount <= spec.getMajorityCount()) {
            alarms.add("One more failure loses the majority: voterCount=" + voterCount);
        }
        long registeredEpoch = consensus.snapshots.getStatus().registeredEpoch();
        if (replica.getControlEntries().isActivated()
                && replica.getSubmittedState().getEpoch() > registeredEpoch + 3) {
            alarms.add(
                    registeredEpoch == 0
                            ? "This operator has seen no registered checkpoint since its start. Check the registry."
                            : "No checkpoint was registered after epoch=" + registeredEpoch);
        }
    }

    private void registerGauges(Metrics metrics) {
        record Gauge(String name, String help, ToLongFunction<OperatorReport> value) {}
        List.of(
                        new Gauge("is_leader", "1 while taking orders", r -> r.role() == OperatorRole.LEADER ? 1 : 0),
                        new Gauge("is_recovered", "1 while voting with a state", r -> r.hasRecovered() ? 1 : 0),
                        new Gauge(
                                "alarms",
                                "Alarms listed in /status",
                                r -> r.alarms().size()),
                        new Gauge(
                                "admission",
                                "0 all, 1 risk-reducing only, 2 none",
                                r -> r.admission().value()),
                        new Gauge("clock_offset_ms", "Wall clock less the cluster's", OperatorReport::clockOffsetMs),
                        new Gauge(
                                "reached_shards",
                                "Gateway shards that answer probes",
                                r -> r.service().reachedShardCount()),
                        new Gauge(
                                "service_delay_us",
                                "What links and CPU waits add to a request if this operator leads",
                                r -> r.service().delayUs()),
                        new Gauge("term", "Raft term", OperatorReport::term),
                        new Gauge(
                                "elections",
                                "Leaders seen by this process",
                                r -> r.log().electionCount()),
                        new Gauge(
                                "election_timeout_ms",
                                "Above the configured value while messages are often late",
                                r -> r.log().electionTimeoutMs()),
                        new Gauge(
                                "log_last_index",
                                "Last appended index",
                                r -> r.log().lastIndex()),
                        new Gauge(
                                "log_durable_index",
                                "Last index on this disk",
                                r -> r.log().durableIndex()),
                        new Gauge(
                                "log_commit_index",
                                "Last index on a majority",
                                r -> r.log().commitIndex()),
                        new Gauge(
                                "log_executed_index",
                                "Last executed index",
                                r -> r.log().executedIndex()),
                        new Gauge(
                                "log_verified_index",
                                "Last verified index",
                                r -> r.log().verifiedIndex()),
                        new Gauge(
                                "log_budget_free_bytes",
                                "Unused log budget",
                                r -> r.log().freeBytes()),
                        new Gauge(
                                "input_position",
                                "Executed input position",
                                r -> r.execution().position()),
                        new Gauge(
                                "log_time_ms",
                                "Executed log time",
                                r -> r.execution().timeMs()),
                        new Gauge("epoch", "Epoch in progress", OperatorReport::epoch),
                        new Gauge(
                                "rules_version",
                                "Rules in force",
                                r -> r.execution().rulesVersion()),
                        new Gauge(
                                "divergences",
                                "States abandoned as wrong",
                                r -> r.execution().divergenceCount()),
                        new Gauge(
                                "handoff_pending",
                                "1 until the outcome",
                                r -> r.handoff().phase().isPending() ? 1 : 0),
                        new Gauge(
                                "handoffs_aborted",
                                "Aborted handoffs",
                                r -> r.handoff().abortedCount()),
                        new Gauge(
                                "import_lag_ms",
                                "Lag of a new cluster, or -1",
                                r -> r.handoff().importLagMs()))
                .forEach(gauge -> metrics.registerGauge(
                        gauge.name(), gauge.help(), () -> gauge.value().applyAsLong(report)));
    }
}
