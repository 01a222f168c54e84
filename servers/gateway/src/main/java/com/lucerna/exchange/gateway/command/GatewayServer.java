package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.affinity.CpuRequest;
import com.lucerna.exchange.affinity.ShortTimeSlice;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.MasterSecrets;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.gateway.Gateway;
import com.lucerna.exchange.gateway.GatewayExtension;
import com.lucerna.exchange.gateway.GatewaySettings;
import com.lucerna.exchange.gateway.GatewayShard;
import com.lucerna.exchange.gateway.cluster.ReleasedHash;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.gateway.feed.RelayTree;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.BootClock;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.transport.certificate.CertificateCheck;
import com.lucerna.exchange.transport.local.InProcessNetwork;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.SystemEpochClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running gateway: one thread per shard, the background work, the status endpoint and the extensions. */
final class GatewayServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(GatewayServer.class);
    private static final long DIRECTORY_INTERVAL_MS = 200;
    private static final long WATERMARK_INTERVAL_MS = 1_000;
    private static final long SYNC_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SECRETS_INTERVAL_MS = 50;
    private static final long DRAIN_POLL_INTERVAL_MS = 5;

    private final int gatewayIndex;
    private Supplier<ReleasedHash> releasedHash = () -> ReleasedHash.NONE;
    private final List<GatewayShard> shards = new ArrayList<>();
    private final List<InProcessNetwork> shardNetworks = new ArrayList<>();
    private final List<InProcessNetwork> tradingNetworks = new ArrayList<>();
    private final List<GatewayExtension> extensions = new ArrayList<>();

    /** Closed in reverse order of creation. */
    private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

    private GatewayServer(int gatewayIndex) {
        this.gatewayIndex = gatewayIndex;
    }

    static GatewayServer start(Deployment deployment, int gatewayIndex) throws IOException {
        var server = new GatewayServer(gatewayIndex);
        try {
            server.startServices(deployment);
            return server;
        } catch (IOException | RuntimeException exception) {
            server.close();
            throw exception;
        }
    }

    private void startServices(Deployment deployment) throws IOException {
        String nodeName = Deployment.getGatewayName(gatewayIndex);
        DeploymentManifest manifest = deployment.loadManifest();
        manifest.checkStartable(nodeName);
        ExchangeConfig.GatewayConfig config = deployment.exchange().getGateway(gatewayIndex);
        GatewaySettings settings = deployment.loadSettings("gateway", GatewaySettings.class, GatewaySettings.DEFAULTS);
        List<byte[]> masterSecrets = MasterSecrets.readSecrets(deployment, nodeName);
        CertificateCheck.checkCertificate(
                deployment, nodeName, new PeerIdentity(PeerIdentity.Role.GATEWAY, 0, gatewayIndex));
        Path dataDirectory = deployment.getDataDirectory(nodeName);
        DirectoryOwner.describeServer(deployment, nodeName).claimDirectory(dataDirectory);
        lockDirectory(dataDirectory);

        var syncLoop = new AgentLoop("gateway-sync")
                .setMaxBlockNs(SYNC_RETRY_INTERVAL_NS)
                .setPollingPolicy(CpuRequest.forDiskWriter(dataDirectory));
        var syncer = new WatermarkSyncer(dataDirectory, new DirectVolume(dataDirectory), syncLoop::wake);
        resources.push(syncLoop);
        syncLoop.start(syncer);
        WatermarkStore watermarkStore = syncer.getStore();
        releasedHash = () -> watermarkStore.getLatestState().hash();
        HttpRegistry registry = HttpRegistry.createClient(deployment, nodeName);
        var directory = new RegistryClusterDirectory(deployment, dataDirectory, registry::getClusters);
        startPeriodicTask("gateway-directory", directory::refresh, DIRECTORY_INTERVAL_MS);
        startPeriodicTask("gateway-watermark", syncer::saveJsonFile, WATERMARK_INTERVAL_MS);

        var metrics = new Metrics();
        metrics.registerGauge(
                DeploymentManifest.VERSION_GAUGE,
                DeploymentManifest.VERSION_HELP,
                () -> directory.getManifest().getVersion());
        var gateway = new Gateway(
                gatewayIndex,
                config.resolveAddress(),
                masterSecrets,
                settings,
                directory,
                watermarkStore,
                SystemEpochClock.INSTANCE,
                metrics);
        startPeriodicTask(
                "gateway-secrets",
                () -> gateway.getMasterSecrets().refreshSecrets(deployment, nodeName),
                SECRETS_INTERVAL_MS);
        gateway.setHistory(ExchangeHistory.loadHistory(deployment));
        Runnable addArchives = () -> gateway.addArchives(directory.getManifest().archives().stream()
                .map(archive -> InetSocketAddress.createUnresolved(archive.host(), archive.port()))
                .toList());
        addArchives.run();
        startPeriodicTask("gateway-archives", addArchives, DIRECTORY_INTERVAL_MS);
        gateway.setRelays(RelayTree.listSources(deployment.exchange(), manifest.listGatewayIds(), gatewayIndex));

        TlsCredentials credentials = TlsCredentials.load(deployment, nodeName);
        startShards(gateway, watermarkStore, config.shardCount(), credentials);
        for (GatewayExtension extension : ServiceLoader.load(GatewayExtension.class)) {
            extension.start(
                    deployment, gatewayIndex, metrics, gateway.getMasterSecrets(), this::createExtensionNetwork);
            extensions.add(extension);
        }
        // Last, so that a rolling restart moves on only when the extensions serve too.
        resources.push(new TelemetryServer(
                new InetSocketAddress(config.host(), config.statusPort()),
                credentials,
                metrics,
                () -> getStatus().ready(),
                () -> RegistryJson.MAPPER.writeValueAsString(getStatus())));
        LOGGER.info("gateway={} listens on address={} shards={}", gatewayIndex, config.resolveAddress(), shards.size());
    }

    /** Shards share their port, so binding it does not exclude a second process with the same shard ids. */
    private void lockDirectory(Path dataDirectory) throws IOException {
        FileChannel lockFile =
                FileChannel.open(dataDirectory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        resources.push(lockFile);
        if (lockFile.tryLock() == null) {
            throw new UserInputException("gateway id=" + gatewayIndex + " is already running in " + dataDirectory);
        }
    }

    private void startPeriodicTask(String threadName, Runnable task, long intervalMs) {
        Thread thread = Thread.ofPlatform().name(threadName).daemon().start(() -> {
            try {
                while (!Thread.currentThread().isInterrupted()) {
                    runLogged(threadName, task);
                    Thread.sleep(intervalMs);
                }
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
            }
        });
        resources.push(thread::interrupt);
    }

    private static void runLogged(String taskName, Runnable task) {
        try {
            task.run();
        } catch (RuntimeException exception) {
            LOGGER.error("task={} failed", taskName, exception);
        }
    }

    private void startShards(
            Gateway gateway, WatermarkStore watermarkStore, int shardCount, TlsCredentials credentials) {
        gateway.setShardCount(shardCount);
        // In the order of their indexes, each trading shard exists before a feed shard passes it a connection.
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            boolean isFeedShard = gateway.getRoles().isFeedShard(shardIndex);
            AgentLoop loop = isFeedShard
                    ? new AgentLoop("gateway-feed-" + shardIndex).setPollingPolicy(new ShortTimeSlice())
                    : new AgentLoop("gateway-shard-" + shardIndex).setPollingPolicy(CpuRequest.forServer());
            resources.push(loop);
            shardNetworks.add(new InProcessNetwork(loop.createNetwork(credentials), loop::wake));
            if (!isFeedShard) {
                tradingNetworks.add(shardNetworks.getLast());
            }
            GatewayShard shard =
                    gateway.createShard(shardIndex, shardNetworks.getLast(), BootClock.INSTANCE, new SecureRandom());
            shards.add(shard);
            watermarkStore.addSyncListener(() -> {
                if (shard.isAwaitingSync()) {
                    loop.wake();
                }
            });
            loop.start(shard);
        }
    }

    /** The trading shards take turns. */
    private Network createExtensionNetwork(Runnable wakeClient) {
        Collections.rotate(tradingNetworks, 1);
        return new ExtensionNetwork(
                tradingNetworks.getFirst().createClientNetwork(wakeClient),
                shardNetworks.getLast().createClientNetwork(wakeClient));
    }

    private GatewayStatus getStatus() {
        return GatewayStatus.collect(gatewayIndex, releasedHash.get(), shards);
    }

    /** Moves the clients to other gateways, and returns once they have left or have been disconnected. */
    void drain() throws InterruptedException {
        LOGGER.info(
                "gateway={} is draining sessions={}", gatewayIndex, getStatus().sessionCount());
        stopExtensions();
        shards.forEach(GatewayShard::requestDrain);
        while (!shards.stream().allMatch(GatewayShard::isDrained)) {
            Thread.sleep(DRAIN_POLL_INTERVAL_MS);
        }
    }

    private void stopExtensions() {
        while (!extensions.isEmpty()) {
            runLogged("stop-extension", extensions.removeLast()::stop);
        }
    }

    @Override
    public void close() {
        stopExtensions();
        CloseHelper.closeAll(error -> LOGGER.warn("cannot close a resource", error), resources);
        resources.clear();
    }
}
