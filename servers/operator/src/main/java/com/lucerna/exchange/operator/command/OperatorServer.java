package com.lucerna.exchange.operator.command;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.affinity.CpuRequest;
import com.lucerna.exchange.affinity.ShortTimeSlice;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.AgentRole;
import com.lucerna.exchange.operator.AgentRuntime;
import com.lucerna.exchange.operator.CheckpointResources;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.handoff.ArchivePin;
import com.lucerna.exchange.operator.handoff.WatermarkFile;
import com.lucerna.exchange.operator.ownership.OperatorKeys;
import com.lucerna.exchange.operator.ownership.OperatorVolumes;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.registry.KeyChangePublisher;
import com.lucerna.exchange.operator.snapshot.registry.ReceiptFile;
import com.lucerna.exchange.operator.snapshot.registry.RegistryAccess;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotPreload;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.replication.snapshot.Futures;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.BootClock;
import com.lucerna.exchange.transport.HistoryBinding;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.TlsCredentials;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.agrona.concurrent.SystemEpochClock;
import org.agrona.concurrent.SystemNanoClock;
import org.slf4j.LoggerFactory;

/** Runs an {@link OperatorNode} on threads, sockets and disks. It has no orderly stop: every start is a recovery. */
final class OperatorServer {
    private static final long TRANSFER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long REGISTRY_LOOP_BLOCK_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final OperatorSpec spec;
    private final Metrics metrics = new Metrics();
    private final Map<AgentRole, AgentLoop> loops = new EnumMap<>(AgentRole.class);
    private final AgentLoop writerLoop = new AgentLoop("log-writer");
    private final AgentLoop backgroundLoop = new AgentLoop("log-background");
    private final SegmentedLog log;
    private final OperatorNode node;
    private final TlsCredentials credentials;

    /** Opens the log and the ports. */
    OperatorServer(Deployment deployment, int generation, int operatorId, UnaryOperator<Engine> engineDecorator) {
        ClusterConfig cluster = deployment.loadCluster(generation);
        HostDefaults host = HostDefaults.fromCluster(cluster, operatorId);
        spec = new OperatorSpec(
                deployment.exchange(),
                cluster,
                cluster.sourceGeneration() == 0 ? null : deployment.loadCluster(cluster.sourceGeneration()),
                operatorId,
                host.loadOperatorSettings(deployment),
                ExchangeHistory.loadHistory(deployment).historyId());

        String name = Deployment.getOperatorName(generation, operatorId);
        OperatorVolumes volumes = OperatorVolumes.claimVolumes(deployment, generation, operatorId);
        Optional<SnapshotPreload> preload = SnapshotPreload.startPreload(
                volumes.snapshotVolume(),
                rulesVersion -> Engines.startRestore(OperatorNode.SIGNATURE_VERIFIER, rulesVersion),
                Thread.ofPlatform().name("snapshot-preload").daemon()::start);
        WarmUp.startCompilerWarmUp();
        OperatorNode.SIGNATURE_VERIFIER.startThreads();

        LogSettings logSettings = host.loadLogSettings(
                deployment, deployment.getDataDirectory(name).toFile().getTotalSpace());
        // Loading the cryptography takes about as long as validating the log.
        CompletableFuture<TlsCredentials> pendingCredentials = CompletableFuture.supplyAsync(
                () -> {
                    OperatorKeys.checkKeys(deployment, generation, operatorId);
                    return TlsCredentials.load(deployment, name).bindHistory(createHistoryBinding());
                },
                Thread.ofPlatform().name("key-loader").daemon()::start);
        log = SegmentedLog.open(
                volumes.logVolume(),
                logSettings,
                SnapshotPreload.findCheckpointIndex(volumes.snapshotVolume(), generation),
                metrics,
                writerLoop::wake,
                backgroundLoop::wake,
                getLoop(AgentRole.CONSENSUS)::wake);
        credentials = Futures.awaitResult(pendingCredentials);
        writerLoop.setPollingPolicy(CpuRequest.forDiskWriter(deployment.getDataDirectory(name)));
        getLoop(AgentRole.CONSENSUS).setPollingPolicy(CpuRequest.forServer());
        getLoop(AgentRole.ORDER_PORT).setPollingPolicy(CpuRequest.forOrderPort(this::isLeader));
        getLoop(AgentRole.SECOND_ORDER_PORT).setPollingPolicy(CpuRequest.forOrderPort(this::isLeader));
        getLoop(AgentRole.ENGINE).setPollingPolicy(CpuRequest.forServer());
        getLoop(AgentRole.FEED).setPollingPolicy(new ShortTimeSlice());
        getLoop(AgentRole.REGISTRY).setMaxBlockNs(REGISTRY_LOOP_BLOCK_NS);
        HttpRegistry registry = HttpRegistry.createOperatorClient(deployment, name);
        var keyPublisher = new KeyChangePublisher(registry);
        Thread.ofPlatform().name("key-publisher").daemon().start(keyPublisher::publishForever);
        node = new OperatorNode(
                spec,
                new AgentRuntime(
                        role -> getLoop(role).createNetwork(credentials),
                        role -> getLoop(role)::wake,
                        BootClock.INSTANCE,
                        SystemEpochClock.INSTANCE,
                        new SplittableRandom(new SecureRandom().nextLong()),
                        metrics),
                new OperatorLog(
                        log,
                        new LogSpace(log::getFreeBytes, log::getCapacityBytes, logSettings.maxBytes()),
                        log::getDamagedIndex),
                new CheckpointResources(
                        volumes.snapshotVolume(),
                        deployment.loadSettings("snapshot", SnapshotSettings.class, SnapshotSettings.DEFAULTS),
                        DeploymentIdentities.loadSigningKey(deployment, name),
                        new RegistryAccess(
                                registry,
                                Executors.newSingleThreadExecutor(Thread.ofPlatform()
                                        .name("registry-calls")
                                        .daemon()
                                        .factory()),
                                new ReceiptFile(
                                                registry,
                                                deployment.getDataDirectory(name),
                                                keyPublisher::repeatChanges)::renewReceipt)),
                engine -> {
                    engine.setKeyListener(keyPublisher);
                    return engineDecorator.apply(engine);
                });
        followManifest();
        expectArchives(deployment, name);
        preload.ifPresent(node::setPreload);
        var cpuDemand = new CpuDemandTracker(SystemNanoClock.INSTANCE);
        CpuPlacement.setDemandSupplier(() -> cpuDemand.updateDemand(CpuDemandTracker.findStage(node.getReport())));
    }

    /** The id stays that of the claimed disks. An earlier release states none, and its log could win an election. */
    private HistoryBinding createHistoryBinding() {
        return new HistoryBinding(
                spec::historyId,
                peer -> spec.historyId() != ExchangeHistory.ORIGINAL.historyId()
                        && peer.role() == PeerIdentity.Role.OPERATOR
                        && peer.generation() == spec.getGeneration());
    }

    private void followManifest() {
        metrics.registerGauge(
                DeploymentManifest.VERSION_GAUGE, DeploymentManifest.VERSION_HELP, node::getManifestVersion);
        Runnable applyManifest = () -> {
            DeploymentManifest manifest = credentials.reloadManifest();
            node.offerGateways(GatewaySet.fromManifest(manifest));
            node.setSitePreferred(manifest.isInPreferredSite(spec.getOwnConfig().host()));
            for (int gatewayIndex : manifest.listGatewayIds()) {
                if (manifest.suspendedNodes().contains(Deployment.getGatewayName(gatewayIndex))) {
                    metrics.withLabel("gateway", gatewayIndex)
                            .registerGauge(
                                    GatewaySet.REMOVABLE_GAUGE,
                                    "1 if this operator leads, and no recovery needs that suspended gateway",
                                    () -> node.isGatewayRemovable(gatewayIndex) ? 1 : 0);
                }
            }
        };
        applyManifest.run();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("manifest").daemon().factory())
                .scheduleWithFixedDelay(applyManifest, 0, RevocationList.CHECK_PERIOD_MS, TimeUnit.MILLISECONDS);
    }

    private void expectArchives(Deployment deployment, String name) {
        ArchivePin pin = node.getArchivePin();
        var file = new WatermarkFile(deployment.getDataDirectory(name));
        pin.restoreWatermark(file.loadWatermark());
        Runnable updatePin = () -> {
            try {
                List<Integer> archiveIds = credentials.reloadManifest().archives().stream()
                        .map(DeploymentManifest.Archive::id)
                        .toList();
                pin.getSecondCopyPin().setArchiveIds(archiveIds);
                if (!archiveIds.isEmpty()) {
                    pin.enablePin();
                }
                file.saveWatermark(pin.getStoredWatermark());
            } catch (UncheckedIOException e) {
                LoggerFactory.getLogger(OperatorServer.class).warn("cannot update the archive pin: {}", e.toString());
            }
        };
        updatePin.run();
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("archive-pin").daemon().factory())
                .scheduleWithFixedDelay(updatePin, 1, 1, TimeUnit.SECONDS);
    }

    private AgentLoop getLoop(AgentRole role) {
        return loops.computeIfAbsent(
                role, _ -> new AgentLoop(role.name().toLowerCase(Locale.ROOT).replace('_', '-')));
    }

    /** Starts the agents and the status port, and returns the latter. */
    TelemetryServer startAgents() {
        var telemetry = new TelemetryServer(
                new InetSocketAddress(
                        spec.getOwnConfig().host(), spec.getOwnConfig().statusPort()),
                credentials,
                metrics,
                () -> node.getReport().canServe(),
                () -> node.getReport().toJson());
        writerLoop.start(log.getWriterAgent());
        backgroundLoop.start(log.getBackgroundAgent());
        node.getAgents().forEach((role, agent) -> getLoop(role).start(agent));
        WarmUp.startBackgroundWarmUp();
        return telemetry;
    }

    /** Waits briefly until another operator leads, so that a planned stop costs no election. */
    void transferLeadership() {
        node.giveUpLeadership();
        long startNs = System.nanoTime();
        while (isLeading(node.getReport()) && System.nanoTime() - startNs < TRANSFER_TIMEOUT_NS) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
        }
    }

    private boolean isLeader() {
        return node.getReport().role() == OperatorRole.LEADER;
    }

    private static boolean isLeading(OperatorReport report) {
        return report.role() == OperatorRole.LEADER || report.log().leaderId() == report.operatorId();
    }
}
