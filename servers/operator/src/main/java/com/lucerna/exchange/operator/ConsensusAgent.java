package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.leadership.NodeHealthMonitor;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.telemetry.Metrics;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;

/** The duty cycle of the thread that owns Raft, the log, and the peer and order ports. It orders its parts' work. */
final class ConsensusAgent implements Agent {
    private static final long LINK_CHECK_INTERVAL_NS = NodeHealthMonitor.SAMPLE_INTERVAL_NS;
    private static final long HOUSEKEEPING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** An idle cluster logs an entry more often than this. */
    private static final long MAX_LOG_AGE_MS = 5_000;

    private final ConsensusParts parts;
    private final Histogram cycleNs;
    private Runnable reportUpdater = () -> {};
    private long nextLinkCheckNs;
    private long nextHousekeepingNs;

    ConsensusAgent(ConsensusParts parts, Metrics metrics) {
        this.parts = parts;
        cycleNs = metrics.createHistogram("consensus_cycle_ns", "Length of a duty cycle that had work");
        nextLinkCheckNs = parts.clock.nanoTime();
        nextHousekeepingNs = nextLinkCheckNs;
    }

    /** Opens the ports. {@code periodicReportUpdater} will run on this agent's thread. */
    void startListening(Runnable periodicReportUpdater) {
        reportUpdater = periodicReportUpdater;
        parts.electability.updateElectability();
        parts.peers.startListening();
        parts.orderPort.startListening(parts.orderNetworks);
    }

    @Override
    public int doWork() {
        long startNs = parts.clock.nanoTime();
        int workCount = parts.network.poll() + parts.orderNetworks.poll();
        long nowNs = parts.clock.nanoTime();
        workCount += appendEntries(nowNs) + parts.raft.poll();
        workCount += executeEntries(nowNs) + parts.readmissions.answerQueries();
        workCount += parts.releaser.releaseOutputs();
        parts.status.publishStatus(nowNs);
        parts.orderPort.flushLinks();

        if (parts.importer == null || !parts.importer.isWithholdingHashes()) {
            parts.verifier.sendHashes(nowNs, isHandoffUnderWay());
        }
        parts.peers.flushLinks();
        parts.hints.writeHints(Math.max(
                parts.raft.getCommitIndex(), parts.replica.getProgress().getSubmittedIndex()));
        if (parts.status.updateFeedStatus()) {
            reportUpdater.run();
        }

        workCount += parts.standbys.serveStandbys(
                nowNs,
                parts.raft.isRecovered(),
                parts.raft.getRole() == RaftRole.LEADER,
                parts.sequencer.isAccepting(),
                isHandoffUnderWay());
        if (nowNs - nextLinkCheckNs >= 0) {
            runTimers(nowNs);
            workCount++;
        }
        if (workCount > 0) {
            cycleNs.recordValue(parts.clock.nanoTime() - startNs);
        }
        return workCount;
    }

    private int appendEntries(long nowNs) {
        parts.appender.updateProjection(nowNs);
        int workCount = parts.coordinator.advanceHandoff(nowNs) ? 1 : 0;
        workCount += parts.sequencer.appendEntries();
        return parts.importer == null ? workCount : workCount + parts.importer.importEntries(nowNs);
    }

    private int executeEntries(long nowNs) {
        int workCount = parts.restorer.maintainState(nowNs) + parts.backfillServer.serveRequests();
        workCount += parts.replica.submitEntries(
                parts.raft.getCommitIndex(), Math.min(parts.verifier.getExecutableIndex(), parts.log.getLastIndex()));
        long noticeIndex = parts.witnesses.pollNoticeIndex(nowNs);
        if (noticeIndex > 0) {
            parts.orderPort.sendCommitNotice(parts.raft.getTerm(), noticeIndex);
        }
        if (parts.sequencer.submitReads(parts.pipeline) > 0) {
            parts.replica.wakeEngine();
            workCount++;
        }
        workCount += parts.replica.hashOutputs() + parts.verifier.verifyOutputs(nowNs);
        parts.snapshots.setLogBusy(parts.log.getDurableIndex() < parts.log.getLastIndex(), nowNs);
        parts.snapshots.setEndedEpoch(parts.replica.getSubmittedState().getEpoch() - 1);
        parts.snapshots.setSignablePosition(
                parts.raft.isRecovered() ? parts.replica.getProgress().getVerifiedPosition() : 0);
        parts.electability.updateElectability();
        return workCount;
    }

    /** Returns whether SEAL or COMMIT is the last handoff entry, so that every delay lengthens the gap. */
    private boolean isHandoffUnderWay() {
        return parts.replica.getControlEntries().isRetired()
                || parts.replica.getSubmittedState().getPhase() == HandoffPhase.SEALED;
    }

    private void runTimers(long nowNs) {
        nextLinkCheckNs = nowNs + LINK_CHECK_INTERVAL_NS;
        parts.peers.maintainLinks(nowNs);
        parts.electability.checkGateways(nowNs);
        parts.stateMonitor.sampleState(nowNs);
        parts.executionMonitor.sampleProgress(nowNs);
        parts.replica.getSnapshotAligner().releaseSnapshotIfDue(nowNs);
        parts.health.sampleHealth(
                parts.logSpace.getLevel(),
                parts.standbyHealth.hasLeaderDefect(nowNs),
                parts.replica.getSubmittedState().getPhase().isPending(),
                nowNs);
        parts.appender.setRoundTripNs(parts.health.getHandoffRoundTripNs());
        parts.peerProtocol.sendStatusIfDue(nowNs);
        parts.commitSender.sendCommitIfDue(nowNs);
        if (parts.importer != null) {
            parts.importer.maintainLinks(nowNs);
        }
        if (nowNs - nextHousekeepingNs >= 0) {
            nextHousekeepingNs = nowNs + HOUSEKEEPING_INTERVAL_NS;
            parts.catchUp.expireTarget(nowNs);
            parts.peerMajority.sampleHeldIndex(parts.witnesses.getHeldIndex(), nowNs);
            if (parts.sequencer.isAccepting() && (parts.catchUp.isEpochSplitDue() || isEpochEndDueForFollower())) {
                parts.coordinator.requestEpochEnd();
            }
            if (parts.logSpace.isExhausted()) {
                parts.catchUp.skipToCheckpoint();
            }
            parts.snapshots.setLagging(parts.logClock.readSample().wallTimeMs()
                            - parts.logClock.getClockOffsetMs()
                            - parts.replica.getSubmittedState().getTimeMs()
                    > MAX_LOG_AGE_MS);
            parts.pruner.pruneLog();
            parts.coordinator.certifyAbortIfDue();
            reportUpdater.run();
        }
    }

    private boolean isEpochEndDueForFollower() {
        return parts.catchUp.canEndEpochForSpare()
                && parts.clusterLogSpace.isEpochTooLargeForAnyFollower(
                        parts.replica.getEpochMeter().getEntryBytes());
    }

    @Override
    public void onClose() {
        parts.restorer.abandonRestore();
        parts.replica.closeFrozenViews();
    }

    @Override
    public String roleName() {
        return "consensus";
    }
}
