package com.lucerna.exchange.operator;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.execution.BackgroundVerifier;
import com.lucerna.exchange.operator.execution.EngineAgent;
import com.lucerna.exchange.operator.execution.FeedQueries;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.feed.FeedAgent;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.operator.sequencer.OrderNetworks;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.SnapshotAgent;
import com.lucerna.exchange.operator.snapshot.SnapshotCallbacks;
import com.lucerna.exchange.operator.snapshot.certification.MemberKey;
import com.lucerna.exchange.operator.snapshot.registry.RegistryPoller;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotPreload;
import com.lucerna.exchange.operator.snapshot.store.ClusterLineage;
import com.lucerna.exchange.operator.snapshot.store.SnapshotStore;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.transport.local.OffloadedNetwork;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.Agent;

/**
 * Assembles the agents of one operator. It starts no thread and opens no file or socket of its own, so a server and the
 * simulator run the same logic. Closing every agent frees the engine's memory.
 */
public final class OperatorNode {
    /** Checks the signatures of the administrator and of owners for the engine. */
    public static final BackgroundVerifier SIGNATURE_VERIFIER = new BackgroundVerifier();

    private final Map<AgentRole, Agent> agents = new EnumMap<>(AgentRole.class);
    private final ConsensusParts consensus;
    private final OperatorReporter reporter;
    private final SnapshotAgent snapshots;

    /**
     * Creates the agents, and listens on the peer, order, feed and snapshot ports.
     *
     * @param engineDecorator applied to each engine that is created or restored; the identity except in tests
     */
    public OperatorNode(
            OperatorSpec spec,
            AgentRuntime runtime,
            OperatorLog log,
            CheckpointResources checkpoints,
            UnaryOperator<Engine> engineDecorator) {
        var pipeline = new Pipeline(spec.settings().pipelineSlotCount());
        pipeline.setEntryListener(
                SIGNATURE_VERIFIER.createScanner(spec.exchange().exchangeId()));
        var feedQueries = new FeedQueries(spec.settings().pipelineSlotCount() / 4);
        var isLogSpaceLow = new AtomicBoolean();
        snapshots = createSnapshotAgent(spec, runtime, checkpoints, isLogSpaceLow);
        var registry = new RegistryPoller(
                checkpoints.registryAccess().registry(),
                checkpoints.registryAccess().receiptRenewal(),
                runtime.nanoClock(),
                runtime.getWaker(AgentRole.CONSENSUS));
        var engine = new EngineAgent(
                pipeline, feedQueries, runtime.nanoClock(), runtime.getWaker(AgentRole.CONSENSUS), runtime.metrics());
        var orderNetworks = new OrderNetworks(
                createOrderNetwork(runtime, AgentRole.ORDER_PORT),
                createOrderNetwork(runtime, AgentRole.SECOND_ORDER_PORT));
        consensus = new ConsensusParts(
                spec,
                runtime,
                log,
                engineDecorator,
                orderNetworks,
                pipeline,
                snapshots,
                registry,
                checkpoints.signingKey(),
                isLogSpaceLow);
        var feed = new FeedAgent(
                spec,
                runtime.networkFactory().apply(AgentRole.FEED),
                runtime.nanoClock(),
                pipeline,
                feedQueries,
                consensus.status::getFeedStatus,
                runtime.getWaker(AgentRole.ENGINE),
                runtime.metrics());
        reporter = new OperatorReporter(spec, runtime, consensus, engine, feed);
        var consensusAgent = new ConsensusAgent(consensus, runtime.metrics());
        consensusAgent.startListening(reporter::updateReport);
        feed.startListening();
        agents.put(AgentRole.CONSENSUS, consensusAgent);
        agents.put(AgentRole.ORDER_PORT, orderNetworks.first().getAgent());
        agents.put(AgentRole.SECOND_ORDER_PORT, orderNetworks.second().getAgent());
        agents.put(AgentRole.ENGINE, engine);
        agents.put(AgentRole.HASHER, consensus.hashStage);
        agents.put(AgentRole.FEED, feed);
        agents.put(AgentRole.SNAPSHOT, snapshots);
        agents.put(AgentRole.REGISTRY, registry);
        agents.put(AgentRole.MEMORY, new MemoryAgent(engine));
    }

    private static OffloadedNetwork createOrderNetwork(AgentRuntime runtime, AgentRole role) {
        return new OffloadedNetwork(
                runtime.networkFactory().apply(role), runtime.getWaker(role), runtime.getWaker(AgentRole.CONSENSUS));
    }

    private static SnapshotAgent createSnapshotAgent(
            OperatorSpec spec, AgentRuntime runtime, CheckpointResources checkpoints, AtomicBoolean isLogSpaceLow) {
        var lineage = new ClusterLineage(
                spec.exchange().exchangeId(),
                DeploymentIdentities.describeCluster(spec.cluster()),
                spec.sourceCluster() == null ? null : DeploymentIdentities.describeCluster(spec.sourceCluster()));
        SnapshotSettings settings = checkpoints.settings();
        return new SnapshotAgent(
                new SnapshotStore(checkpoints.volume(), lineage, settings.ioBlockKib()),
                new MemberKey(spec.operatorId(), checkpoints.signingKey()),
                runtime.networkFactory().apply(AgentRole.SNAPSHOT),
                checkpoints.registryAccess(),
                new SnapshotCallbacks(
                        rulesVersion -> Engines.startRestore(SIGNATURE_VERIFIER, rulesVersion),
                        isLogSpaceLow::get,
                        runtime.getWaker(AgentRole.SNAPSHOT)),
                settings,
                runtime.nanoClock(),
                runtime.metrics());
    }

    /** Takes ownership of {@code preload}. Call it before the agents run. */
    public void setPreload(SnapshotPreload preload) {
        snapshots.setPreload(preload);
    }

    public Map<AgentRole, Agent> getAgents() {
        return Collections.unmodifiableMap(agents);
    }

    /** Returns a report that is at most about 100 ms old. Any thread may call it. */
    public OperatorReport getReport() {
        return reporter.getReport();
    }

    /** Returns an exact report. Only the consensus agent's thread may call it. */
    public OperatorReport createReport() {
        return reporter.createReport();
    }

    /** Only the consensus agent's thread may call it. */
    public long getCommitIndex() {
        return consensus.raft.getCommitIndex();
    }

    /** Acts as the administrator's {@code AbortRequest} does. Only the consensus agent's thread may call it. */
    public void requestAbort(long announcementId) {
        consensus.coordinator.requestAbort(announcementId);
    }

    /** The same for a {@code RulesRaiseRequest}. */
    public void requestRulesRaise(int rulesVersion) {
        consensus.coordinator.requestRulesRaise(rulesVersion);
    }

    /** Changes the gateways in the consensus agent's next duty cycle. Any thread may call it. */
    public void offerGateways(GatewaySet gateways) {
        consensus.orderPort.offerGateways(gateways);
    }

    /** Any thread may call it. */
    public long getManifestVersion() {
        return consensus.orderPort.getAppliedGateways().manifestVersion();
    }

    /** Returns whether this operator leads, and no recovery needs that gateway. Any thread may call it. */
    public boolean isGatewayRemovable(int gatewayIndex) {
        return consensus.orderPort.getWitnessSet().getRemovableGateways().contains(gatewayIndex);
    }

    /** Acts as the administrator's {@code LeadershipRequest} does. Only the consensus agent's thread may call it. */
    public void requestLeadership() {
        consensus.health.requestLeadership();
    }

    /** Sets whether this operator's site is the one that should have the leader. Any thread may call it. */
    public void setSitePreferred(boolean isPreferred) {
        consensus.health.setSitePreferred(isPreferred);
    }

    public ArchivePin getArchivePin() {
        return consensus.standbys.getArchivePin();
    }

    /** Hands leadership to another operator before a planned stop. Any thread may call it. */
    public void giveUpLeadership() {
        consensus.electability.giveUpLeadership();
    }

    private record MemoryAgent(EngineAgent engine) implements Agent {
        @Override
        public int doWork() {
            return engine.maintainMemory();
        }

        @Override
        public String roleName() {
            return "engine-memory";
        }
    }
}
