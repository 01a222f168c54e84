package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftConfig;
import com.lucerna.exchange.consensus.RaftCore;
import com.lucerna.exchange.consensus.RaftListener;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.engine.Engines;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.PrefetchHints;
import com.lucerna.exchange.operator.handoff.CandidateLinks;
import com.lucerna.exchange.operator.handoff.HandoffCoordinator;
import com.lucerna.exchange.operator.handoff.LogImporter;
import com.lucerna.exchange.operator.link.FrameWriter;
import com.lucerna.exchange.operator.link.OperatorLink;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.operator.link.ServingStatus;
import com.lucerna.exchange.operator.replica.CatchUpPlanner;
import com.lucerna.exchange.operator.replica.CommitWitnesses;
import com.lucerna.exchange.operator.replica.OutputVerifier;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.sequencer.OutputReleaser;
import com.lucerna.exchange.operator.sequencer.Sequencer;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.service.SnapshotStatus;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.state.ClusterState;
import com.lucerna.exchange.operator.state.HandoffPhase;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.MalformedFrameException;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HashTieDecoder;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OutputHashDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusDecoder;
import com.lucerna.exchange.protocol.sbe.PeerStatusEncoder;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.OffloadedNetwork;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The duty cycle of the thread that owns Raft, the log, and the peer and order ports. It orders its parts' work. */
final class ConsensusAgent implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(ConsensusAgent.class);
    private static final long LINK_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long HOUSEKEEPING_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** The time after a start within which running gateways reconnect. */
    private static final long GATEWAY_RECONNECT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    // The parts that OperatorReporter reads, on this agent's thread.
    final RaftNode raft;
    final PeerLinks peers;
    final Replica replica;
    final OutputVerifier verifier;
    final StateRestorer restorer;
    final LogClock logClock;
    final LogSpace logSpace;
    final OrderPort orderPort;
    final CandidateLinks candidates;
    final HandoffCoordinator coordinator;
    final @Nullable LogImporter importer;
    final SnapshotService snapshots;

    private final OperatorSpec spec;
    private final Network network;
    private final OffloadedNetwork orderNetwork;
    private final NanoClock clock;
    private final RaftLog log;
    private final Pipeline pipeline;
    private final PrefetchHints.Writer hints;
    private final LogAppender appender;
    private final Sequencer sequencer;
    private final CommitWitnesses witnesses;
    private final CatchUpPlanner catchUp;
    private final OutputReleaser releaser;
    private final AtomicBoolean isLogSpaceLow;
    private final PeerStatusEncoder peerStatusEncoder = new PeerStatusEncoder();
    private final Histogram cycleNs;
    private Runnable reportUpdater = () -> {};
    private ServingStatus orderStatus;
    private volatile ServingStatus feedStatus;
    private volatile boolean isStopping;
    private boolean isElectable = true;
    private boolean isAwaitingGateways = true;
    private final long createdNs;
    private long nextLinkCheckNs;
    private long nextHousekeepingNs;
    private long electionCount;
    private boolean isRecoveryUnconfirmed;

    ConsensusAgent(
            OperatorSpec spec,
            OperatorEnvironment environment,
            OffloadedNetwork orderNetwork,
            Pipeline pipeline,
            SnapshotService snapshots,
            RegistryFeed registry,
            AtomicBoolean isLogSpaceLow) {
        this.spec = spec;
        this.orderNetwork = orderNetwork;
        this.pipeline = pipeline;
        this.snapshots = snapshots;
        this.isLogSpaceLow = isLogSpaceLow;
        OperatorSettings settings = spec.settings();
        network = environment.networkFactory().apply(AgentRole.CONSENSUS);
        clock = environment.nanoClock();
        log = environment.log();
        hints = pipeline.getHints().new Writer(log);
        logSpace = new LogSpace(environment.logFreeBytes(), environment.logBudgetBytes());
        logClock = new LogClock(spec.operatorId(), spec.getOperatorCount(), environment.epochClock(), clock);
        replica = new Replica(spec, log, pipeline, snapshots, environment.getWaker(AgentRole.ENGINE));
        candidates = new CandidateLinks(spec, log, replica, clock);
        peers = new PeerLinks(spec, network, clock, new PeerHandler(), candidates);
        var raftConfig = new RaftConfig(
                spec.operatorId(),
                spec.getOperatorCount(),
                Set.copyOf(spec.listShardIds()),
                Duration.ofMillis(spec.cluster().electionTimeoutMs()));
        raft = new RaftCore(
                raftConfig, log, peers, new RaftHandler(), clock, environment.epochClock(), environment.random());
        verifier = new OutputVerifier(spec, raft, replica, peers);
        restorer = new StateRestorer(
                spec,
                raft,
                log,
                replica,
                snapshots,
                () -> Engines.createEngine(
                        spec.createGenesis(),
                        OperatorNode.SIGNATURE_VERIFIER,
                        spec.cluster().rulesVersion()),
                environment.engineDecorator());
        appender = new LogAppender(spec, raft, replica, environment.metrics());
        cycleNs = environment.metrics().createHistogram("consensus_cycle_ns", "Length of a duty cycle that had work");
        coordinator = new HandoffCoordinator(settings, raft, replica, appender, candidates, registry, snapshots, clock);
        importer = spec.sourceCluster() == null
                ? null
                : new LogImporter(spec, spec.sourceCluster(), network, clock, replica, restorer, appender, snapshots);
        sequencer = new Sequencer(settings, raft, replica, appender, logClock, coordinator, registry, logSpace);
        witnesses = new CommitWitnesses(raft, log, replica);
        catchUp = new CatchUpPlanner(spec, raft, replica, restorer, snapshots);
        orderPort = new OrderPort(spec, raft, sequencer, witnesses, coordinator::requestAbort, clock.nanoTime());
        releaser = new OutputReleaser(
                spec.getGeneration(), raft, replica, pipeline, orderPort, environment.getWaker(AgentRole.FEED));
        orderStatus = ServingStatus.createInitial(spec.getGeneration());
        feedStatus = orderStatus;
        nextLinkCheckNs = clock.nanoTime();
        nextHousekeepingNs = nextLinkCheckNs;
        createdNs = nextLinkCheckNs;
    }

    /** Opens the ports. {@code periodicReportUpdater} will run on this agent's thread. */
    void startListening(Runnable periodicReportUpdater) {
        reportUpdater = periodicReportUpdater;
        updateElectability();
        peers.startListening();
        orderPort.startListening(orderNetwork);
    }

    @Override
    public int doWork() {
        long startNs = clock.nanoTime();
        int workCount = network.poll() + orderNetwork.poll();
        long nowNs = clock.nanoTime();
        workCount += appendEntries(nowNs) + raft.poll();
        workCount += executeEntries(nowNs);
        workCount += releaser.releaseOutputs();
        publishStatus(nowNs);
        orderPort.flushLinks();

        verifier.sendHashes(nowNs, isHandoffUnderWay());
        peers.flushLinks();
        hints.writeHints(Math.max(raft.getCommitIndex(), replica.getSubmittedIndex()));
        if (!orderStatus.isSameAs(feedStatus)) {
            feedStatus = orderStatus;
            reportUpdater.run();
        }

        workCount += candidates.serveCandidates(
                nowNs, raft.isRecovered(), raft.getRole() == RaftRole.LEADER, isHandoffUnderWay());
        if (nowNs - nextLinkCheckNs >= 0) {
            runTimers(nowNs);
            workCount++;
        }
        if (workCount > 0) {
            cycleNs.recordValue(clock.nanoTime() - startNs);
        }
        return workCount;
    }

    private int appendEntries(long nowNs) {
        appender.updateProjection(nowNs);
        int workCount = coordinator.advanceHandoff(nowNs) ? 1 : 0;
        workCount += sequencer.appendEntries();
        return importer == null ? workCount : workCount + importer.importEntries(nowNs);
    }

    private int executeEntries(long nowNs) {
        int workCount = restorer.maintainState(nowNs);
        workCount += replica.submitEntries(
                raft.getCommitIndex(), Math.min(verifier.getExecutableIndex(), log.getLastIndex()));
        long noticeIndex = witnesses.pollNoticeIndex(nowNs);
        if (noticeIndex > 0) {
            orderPort.sendCommitNotice(raft.getTerm(), noticeIndex);
        }
        if (sequencer.submitReads(pipeline) > 0) {
            replica.wakeEngine();
            workCount++;
        }
        workCount += replica.hashOutputs() + verifier.verifyOutputs(nowNs);
        snapshots.setSignablePosition(raft.isRecovered() ? replica.getVerifiedPosition() : 0);
        updateElectability();
        return workCount;
    }

    /** Returns whether SEAL or COMMIT is the last handoff entry, so that every delay lengthens the gap. */
    private boolean isHandoffUnderWay() {
        return replica.isRetired() || replica.getCommittedState().getPhase() == HandoffPhase.SEALED;
    }

    /** An operator that would keep clients waiting while it loads, replays or reconnects leaves leadership to another. */
    private void updateElectability() {
        boolean isNowElectable = !isStopping
                && !isAwaitingGateways
                && replica.isLoaded()
                && (raft.getRole() == RaftRole.LEADER || !isLagging());
        if (isNowElectable != isElectable) {
            isElectable = isNowElectable;
            raft.setElectable(isElectable);
        }
    }

    private boolean isLagging() {
        return raft.getCommitIndex() - replica.getHashedIndex()
                > spec.settings().pipelineSlotCount() / 4;
    }

    private void publishStatus(long nowNs) {
        appender.updateProjection(nowNs);
        sequencer.updateAcceptance();
        ClusterState state = replica.getCommittedState();
        int nextGeneration = replica.isRetired() || state.getPhase().isPending()
                ? state.getPlan().generation()
                : 0;
        orderStatus = orderStatus.withValues(
                raft.getTerm(),
                getRole(),
                sequencer.getAdmission(nowNs),
                logSpace.isClosedToNewOrders(),
                nextGeneration > spec.getGeneration() ? nextGeneration : 0);
        orderPort.publishStatus(orderStatus, replica.getVerifiedPosition(), nowNs);
    }

    private OperatorRole getRole() {
        if (sequencer.isAccepting()) {
            return OperatorRole.LEADER;
        }
        if (replica.isRetired()) {
            return OperatorRole.RETIRED;
        }
        if (!raft.isRecovered() || !replica.isLoaded()) {
            return OperatorRole.RECOVERING;
        }
        if (!replica.isActivated()) {
            return OperatorRole.STANDBY;
        }
        return replica.hasVerifiedSinceLoad() && !isLagging() ? OperatorRole.FOLLOWER : OperatorRole.RECOVERING;
    }

    private void runTimers(long nowNs) {
        nextLinkCheckNs = nowNs + LINK_CHECK_INTERVAL_NS;
        peers.maintainLinks(nowNs);
        isAwaitingGateways = isAwaitingGateways
                && nowNs - createdNs < GATEWAY_RECONNECT_NS
                && orderPort.getConnectedShardCount() < spec.listShardIds().size();
        if (importer != null) {
            importer.maintainLinks(nowNs);
        }
        if (nowNs - nextHousekeepingNs >= 0) {
            nextHousekeepingNs = nowNs + HOUSEKEEPING_INTERVAL_NS;
            for (int peerId = 0; peerId < spec.getOperatorCount(); peerId++) {
                sendPeerStatus(peerId);
            }
            catchUp.expireTarget(nowNs);
            isLogSpaceLow.set(logSpace.isLow());
            pruneLog();
            coordinator.certifyAbortIfDue();
            reportUpdater.run();
        }
    }

    private void sendPeerStatus(int peerId) {
        peers.beginMessage(peerStatusEncoder)
                .timeMs(logClock.getWallTimeMs())
                .position(catchUp.getPosition())
                .targetPosition(catchUp.getTargetPosition(peerId))
                .canLead(FrameWriter.toFlag(isElectable && !logSpace.isClosedToPins()));
        peers.sendMessage(peerId, peerStatusEncoder);
    }

    /** Prunes behind a checkpoint that a majority holds, except what a connected operator needs while space lasts. */
    private void pruneLog() {
        SnapshotStatus status = snapshots.getStatus();
        long index = Math.min(status.prunableIndex(), replica.getVerifiedIndex());
        if (!logSpace.isClosedToPins()) {
            if (candidates.isPinning(status.certifiedEpoch())) {
                return;
            }
            for (int peerId = 0; raft.getRole() == RaftRole.LEADER && peerId < spec.getOperatorCount(); peerId++) {
                index = peers.isConnected(peerId) ? Math.min(index, raft.getMatchIndex(peerId)) : index;
            }
        }
        if (index > log.getBaseIndex()) {
            log.prunePrefix(index);
        }
    }

    /** Hands leadership to another operator, for good. Any thread may call it. */
    void giveUpLeadership() {
        isStopping = true;
    }

    ServingStatus getOrderStatus() {
        return orderStatus;
    }

    /** Returns the status that the feed agent reports. Any thread may call it. */
    ServingStatus getFeedStatus() {
        return feedStatus;
    }

    long getElectionCount() {
        return electionCount;
    }

    boolean isRecoveryUnconfirmed() {
        return isRecoveryUnconfirmed;
    }

    @Override
    public void onClose() {
        restorer.abandonRestore();
        replica.closeFrozenViews();
    }

    @Override
    public String roleName() {
        return "consensus";
    }

    private final class PeerHandler implements OperatorLink.Handler {
        private final OutputHashDecoder hashDecoder = new OutputHashDecoder();
        private final PeerStatusDecoder statusDecoder = new PeerStatusDecoder();

        @Override
        public void onOpened(int peerId, Link link) {
            sendPeerStatus(peerId);
            verifier.resetPeer(peerId);
            catchUp.resetPeer(peerId);
            raft.onLinkOpened(peerId);
        }

        @Override
        public void onFrame(int peerId, Frame frame) {
            if (frame.getSchemaId() == RaftNode.SCHEMA_ID) {
                deliverRaftMessage(peerId, frame);
                return;
            }
            switch (frame.getTemplateId()) {
                case OutputHashDecoder.TEMPLATE_ID -> verifier.onOutputHash(peerId, frame.decode(hashDecoder));
                case PeerStatusDecoder.TEMPLATE_ID -> applyPeerStatus(peerId, frame.decode(statusDecoder));
                case HashTieDecoder.TEMPLATE_ID -> verifier.onHashTie(peerId, frame.decode(new HashTieDecoder()));
                default -> throw frame.createUnexpectedError();
            }
        }

        private void applyPeerStatus(int peerId, PeerStatusDecoder status) {
            logClock.recordPeerTime(peerId, status.timeMs());
            if (catchUp.applyPeerStatus(
                    peerId, status.position(), status.targetPosition(), sequencer.isAccepting(), clock.nanoTime())) {
                LOG.info("Ending the epoch early for operator id={} at position={}", peerId, status.position());
                coordinator.requestEpochEnd();
            }
            // A leader whose own disk is full would refuse orders that the others can still log.
            if (status.canLead() == Flag.YES
                    && logSpace.isClosedToNewOrders()
                    && raft.canPropose()
                    && raft.isVoter(peerId)) {
                raft.transferLeadership(peerId);
            }
        }

        private void deliverRaftMessage(int peerId, Frame frame) {
            try {
                raft.onMessage(peerId, frame.getBuffer(), frame.getOffset(), frame.getLength());
            } catch (IllegalArgumentException e) {
                throw new MalformedFrameException("invalid Raft message: " + e.getMessage());
            }
        }

        @Override
        public void onClosed(int peerId) {
            raft.onLinkClosed(peerId);
        }
    }

    private final class RaftHandler implements RaftListener {
        @Override
        public void onRoleChange(RaftRole role, long term, int leaderId) {
            if (leaderId != RaftNode.NO_NODE) {
                electionCount++;
                LOG.info("Operator id={} leads generation={} in term={}", leaderId, spec.getGeneration(), term);
            }
        }

        @Override
        public void onWitnessQuery(long term) {
            orderPort.queryWitnesses(term);
        }

        @Override
        public void onRecovered(boolean isUnconfirmed) {
            isRecoveryUnconfirmed = isUnconfirmed;
            if (isUnconfirmed) {
                LOG.warn("Recovered with a majority only; a rollback of this disk could be undetected");
            } else {
                LOG.info("Recovered; this operator votes again");
            }
        }

        @Override
        public void onLogTruncated(long firstRemovedIndex, boolean wasCommitted) {
            if (replica.getSubmittedIndex() >= firstRemovedIndex) {
                restorer.requestRestore(
                        0,
                        "the executed entries from index=" + firstRemovedIndex + " were replaced, with wasCommitted="
                                + wasCommitted);
            }
        }
    }
}
