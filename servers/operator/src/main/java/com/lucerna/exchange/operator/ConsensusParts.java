package com.lucerna.exchange.operator;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.consensus.RaftConfig;
import com.lucerna.exchange.consensus.RaftCore;
import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.execution.HashStage;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.PrefetchHints;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.operator.handoff.CommitSender;
import com.lucerna.exchange.operator.handoff.HandoffCoordinator;
import com.lucerna.exchange.operator.handoff.LogImporter;
import com.lucerna.exchange.operator.handoff.StandbyHealth;
import com.lucerna.exchange.operator.handoff.StandbyLinks;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.operator.leadership.NodeHealthMonitor;
import com.lucerna.exchange.operator.leadership.PeerMajority;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.operator.replica.BackfillServer;
import com.lucerna.exchange.operator.replica.CatchUpPlanner;
import com.lucerna.exchange.operator.replica.CommitWitnesses;
import com.lucerna.exchange.operator.replica.LogBackfill;
import com.lucerna.exchange.operator.replica.OutputVerifier;
import com.lucerna.exchange.operator.replica.ReadmissionCheck;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.replica.StateRestorer;
import com.lucerna.exchange.operator.sequencer.ClusterLogSpace;
import com.lucerna.exchange.operator.sequencer.LogAppender;
import com.lucerna.exchange.operator.sequencer.LogClock;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.sequencer.OrderNetworks;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.sequencer.OutputReleaser;
import com.lucerna.exchange.operator.sequencer.Sequencer;
import com.lucerna.exchange.operator.service.RegistryFeed;
import com.lucerna.exchange.operator.service.SnapshotService;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.transport.Network;
import java.io.Writer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Creates and connects the parts that the {@link ConsensusAgent} runs. Only that agent's thread may use them. */
final class ConsensusParts {
    final RaftNode raft;
    final PeerLinks peers;
    final Replica replica;
    final OutputVerifier verifier;
    final StateRestorer restorer;
    final LogBackfill backfill;
    final BackfillServer backfillServer;
    final LogClock logClock;
    final LogSpace logSpace;
    final ClusterLogSpace clusterLogSpace;
    final OrderPort orderPort;
    final StandbyLinks standbys;
    final HandoffCoordinator coordinator;
    final @Nullable LogImporter importer;
    final StandbyHealth standbyHealth;
    final CommitSender commitSender;
    final SnapshotService snapshots;
    final Network network;
    final OrderNetworks orderNetworks;
    final NanoClock clock;
    final RaftLog log;
    final Pipeline pipeline;
    final HashStage hashStage;
    final PrefetchHints.Writer hints;
    final LogAppender appender;
    final Sequencer sequencer;
    final CommitWitnesses witnesses;
    final ReadmissionCheck readmissions;
    final CatchUpPlanner catchUp;
    final OutputReleaser releaser;
    final PeerProtocol peerProtocol;
    final RaftEvents raftEvents;
    final StateMonitor stateMonitor;
    final ExecutionMonitor executionMonitor;
    final Electability electability;
    final GatewayReachability gateways;
    final NodeHealthMonitor health;
    final PeerMajority peerMajority;
    final LogPruner pruner;
    final StatusPublisher status;

    ConsensusParts(
            OperatorSpec spec,
            AgentRuntime runtime,
            OperatorLog operatorLog,
            UnaryOperator<Engine> engineDecorator,
            OrderNetworks orderNetworks,
            Pipeline pipeline,
            SnapshotService snapshots,
            RegistryFeed registry,
            SigningKey signingKey,
            AtomicBoolean isLogSpaceLow) {
        this.orderNetworks = orderNetworks;
        this.pipeline = pipeline;
        this.snapshots = snapshots;
        OperatorSettings settings = spec.settings();
        network = runtime.networkFactory().apply(AgentRole.CONSENSUS);
        clock = runtime.nanoClock();
        log = operatorLog.entries();
        hints = pipeline.getHints().new Writer(log);
        logSpace = operatorLog.space();
        logClock = new LogClock(spec.operatorId(), spec.getOperatorCount(), runtime.epochClock(), clock);
        hashStage = new HashStage(pipeline, runtime.getWaker(AgentRole.HASHER), runtime.getWaker(AgentRole.CONSENSUS));
        replica = new Replica(spec, log, pipeline, hashStage, snapshots, runtime.getWaker(AgentRole.ENGINE));
        gateways = new GatewayReachability(spec.listShardIds().size(), spec.getElectionTimeoutNs(), clock);
        standbys = new StandbyLinks(spec, log, replica, gateways, logClock, clock);
        peerProtocol = new PeerProtocol(spec, this);
        raftEvents = new RaftEvents(spec, this);
        peers = new PeerLinks(spec, network, clock, peerProtocol, standbys);
        var raftConfig = new RaftConfig(
                spec.operatorId(),
                spec.getOperatorCount(),
                Duration.ofMillis(spec.cluster().electionTimeoutMs()));
        raft = new RaftCore(raftConfig, log, peers, raftEvents, clock, runtime.random());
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
                engineDecorator,
                state -> standbys.getArchivePin().isUnarchived(state) || isNeededByArchives(state.getPosition()));
        readmissions = new ReadmissionCheck(spec, raft, log, replica, restorer, peers);
        backfill = new LogBackfill(log, peers, restorer.getPeerLogs(), clock);
        backfillServer = new BackfillServer(spec.getOperatorCount(), raft, log, peers);
        replica.setBackfill(backfill);
        appender = new LogAppender(spec, raft, replica, runtime.metrics());
        coordinator = new HandoffCoordinator(settings, raft, replica, appender, standbys, registry, snapshots, clock);
        clusterLogSpace = new ClusterLogSpace(spec, raft, appender, logSpace);
        sequencer = new Sequencer(settings, raft, replica, appender, logClock, coordinator, registry, clusterLogSpace);
        witnesses = new CommitWitnesses(spec, raft, log, replica);
        catchUp = new CatchUpPlanner(spec, raft, replica, restorer, snapshots, this::isNeededByArchives);
        peerMajority = new PeerMajority(spec.getOperatorCount());
        health = new NodeHealthMonitor(
                spec, raft, gateways, registry::getPollCount, appender::getDoneBytes, clock.nanoTime());
        orderPort = new OrderPort(
                spec,
                raft,
                sequencer,
                appender,
                witnesses,
                gateways,
                coordinator::requestAbort,
                standbys.getArchivePin()::declareArchivesLost,
                clock.nanoTime());
        standbyHealth = new StandbyHealth(
                spec,
                raft,
                replica,
                restorer,
                snapshots,
                logSpace,
                sequencer.getStateMemory(),
                logClock,
                clock.nanoTime());
        importer = spec.sourceCluster() == null
                ? null
                : new LogImporter(
                        spec,
                        spec.sourceCluster(),
                        network,
                        clock,
                        replica,
                        restorer,
                        appender,
                        snapshots,
                        gateways,
                        standbyHealth,
                        orderPort,
                        standbys.getArchivePin(),
                        registry);
        commitSender = new CommitSender(spec, signingKey, raft, replica, witnesses, standbys, orderPort);
        releaser = new OutputReleaser(
                spec.getGeneration(), raft, replica, pipeline, orderPort, runtime.getWaker(AgentRole.FEED));
        stateMonitor = new StateMonitor(spec, raft, replica, clock.nanoTime());
        executionMonitor = new ExecutionMonitor(raft, replica.getProgress(), verifier);
        electability = new Electability(spec, raft, replica, orderPort, stateMonitor, clock.nanoTime());
        pruner = new LogPruner(spec, this, operatorLog.damagedIndexSupplier(), isLogSpaceLow);
        status = new StatusPublisher(spec, this);
        orderPort.setMajorityCheck(status::hasMajority);
        orderPort.setLeadershipRequestHandler(health::requestLeadership);
        orderPort.setRulesRaiseHandler(coordinator::requestRulesRaise);
    }

    /** Returns whether the archives need an entry up to {@code position}, so that no snapshot may replace the log. */
    private boolean isNeededByArchives(long position) {
        ArchivePin pin = standbys.getArchivePin();
        return pin.isUnarchived(position)
                || (!logSpace.isClosedToPins() && pin.getSecondCopyPin().isCopyMissing(position));
    }
}
