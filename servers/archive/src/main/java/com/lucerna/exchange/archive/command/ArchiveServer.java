package com.lucerna.exchange.archive.command;

import com.lucerna.exchange.archive.ArchiveClock;
import com.lucerna.exchange.archive.ArchiveDirectory;
import com.lucerna.exchange.archive.ArchiveSettings;
import com.lucerna.exchange.archive.history.GatewayFillImport;
import com.lucerna.exchange.archive.history.HistoryIndexer;
import com.lucerna.exchange.archive.history.HistoryServer;
import com.lucerna.exchange.archive.history.IndexSaver;
import com.lucerna.exchange.archive.index.IndexCheckpoints;
import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogRange;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.archive.replay.StartState;
import com.lucerna.exchange.archive.snapshot.ArchivedSnapshot;
import com.lucerna.exchange.archive.snapshot.SnapshotCatalog;
import com.lucerna.exchange.archive.snapshot.SnapshotCopier;
import com.lucerna.exchange.archive.snapshot.SnapshotExporter;
import com.lucerna.exchange.archive.source.ClusterFinder;
import com.lucerna.exchange.archive.source.LogCopier;
import com.lucerna.exchange.archive.source.PeerExporter;
import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.execution.EngineStallDetector;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.telemetry.TelemetryServer;
import com.lucerna.exchange.transport.AgentLoop;
import com.lucerna.exchange.transport.HistoryBinding;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.TlsCredentials;
import com.lucerna.exchange.transport.certificate.CertificateCheck;
import com.lucerna.exchange.volume.DirectVolume;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemNanoClock;

/** Runs an archive's agents on threads, sockets and disks. It has no orderly stop: every start is a recovery. */
final class ArchiveServer {
    private static final long REGISTRY_INTERVAL_MS = 250;
    private static final int READER_THREAD_COUNT = 4;
    private static final long MAX_LAG_MS = 15_000;
    private static final long LOOP_BLOCK_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final int archiveId;
    private final ArchiveConfig config;
    private final TlsCredentials credentials;
    private final ArchivedLog log;
    private final LogWriter writer;
    private final SnapshotCatalog catalog;
    private final ClusterFinder clusters;
    private final ArchiveClock archiveClock;
    private final AgentLoop logLoop = new AgentLoop("log-copier").setMaxBlockNs(LOOP_BLOCK_NS);
    private final AgentLoop snapshotLoop = new AgentLoop("snapshot-copier").setMaxBlockNs(LOOP_BLOCK_NS);
    private final AgentLoop indexLoop = new AgentLoop("history-indexer").setMaxBlockNs(LOOP_BLOCK_NS);
    private final AgentLoop serverLoop = new AgentLoop("history-server").setMaxBlockNs(LOOP_BLOCK_NS);
    private final IndexStore store;
    private final HistoryIndexer indexer;
    private final EngineStallDetector stallDetector = new EngineStallDetector();
    private final List<PeriodicTask> tasks;
    private final HistoryServer historyServer;
    private final LogCopier logCopier;
    private final SnapshotCopier snapshotCopier;

    @SuppressWarnings("UnusedVariable") // The lock ends when its channel is garbage collected.
    private final Runnable releaseLock;

    ArchiveServer(Deployment deployment, int archiveId) throws IOException {
        this.archiveId = archiveId;
        config = deployment.loadArchive(archiveId);
        String name = Deployment.getArchiveName(archiveId);
        ArchiveSettings settings = deployment.loadSettings("archive", ArchiveSettings.class, ArchiveSettings.DEFAULTS);
        CertificateCheck.checkCertificate(deployment, name, new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, archiveId));
        // An archive may run during a restore, so it reads the history id for each link.
        credentials = TlsCredentials.load(deployment, name)
                .bindHistory(new HistoryBinding(
                        () -> ExchangeHistory.loadHistory(deployment).historyId(), _ -> false));
        ArchiveDirectory directory = ArchiveDirectory.locateArchive(deployment, archiveId);
        releaseLock = new DirectVolume(directory.root()).acquireLock();
        directory.initializeDirectory(deployment.exchange().exchangeId());
        log = new ArchivedLog(directory.getLogDirectory());
        writer = new LogWriter(log, LogWriter.DEFAULT_SEGMENT_BYTES, createExecutor("log-sync", 1));
        catalog = new SnapshotCatalog(directory.getSnapshotDirectory());
        clusters = new ClusterFinder(deployment, HttpRegistry.createClient(deployment), archiveId);
        NanoClock clock = SystemNanoClock.INSTANCE;
        archiveClock = new ArchiveClock(log::getLastTimeMs, System::currentTimeMillis, clock, settings.retentionDays());
        LongSupplier expiryTimeSupplier = archiveClock::getExpiryTimeMs;
        logCopier = new LogCopier(
                log,
                writer,
                catalog::abandonSnapshots,
                clusters,
                logLoop.createNetwork(credentials),
                clock,
                settings,
                expiryTimeSupplier,
                indexLoop::wake);
        snapshotCopier = new SnapshotCopier(
                catalog,
                log,
                clusters,
                snapshotLoop.createNetwork(credentials),
                clock,
                settings,
                expiryTimeSupplier,
                this::isIndexedAfter);
        store = new IndexStore(
                directory.getIndexDirectory(),
                new IndexCheckpoints(directory.getIndexCheckpointDirectory(), RulesVersion.CURRENT),
                settings.retentionDays());

        indexer = new HistoryIndexer(
                log,
                () -> StartState.listStates(deployment, log, catalog),
                store,
                archiveClock::getRowExpiryTimeMs,
                createExecutor("history-rows", 1),
                createExecutor("history-writer", 1),
                clock);
        Network serverNetwork = serverLoop.createNetwork(credentials);
        historyServer = new HistoryServer(
                store,
                indexer,
                logCopier::isLogCompared,
                archiveClock::getRowExpiryTimeMs,
                serverNetwork,
                createExecutor("history-reader", READER_THREAD_COUNT),
                clock,
                () -> {
                    indexLoop.wake();
                    serverLoop.wake();
                });
        serverNetwork.listen(
                config.resolveAddress(),
                LinkKind.INTERNAL,
                new PeerExporter(
                        log, logCopier::getComparedPosition, new SnapshotExporter(catalog)::sendPart, historyServer));
        List<Path> gatewayDirectories = IntStream.range(
                        0, deployment.exchange().gateways().size())
                .mapToObj(index -> deployment.getDataDirectory(Deployment.getGatewayName(index)))
                .toList();
        var fillImport = new GatewayFillImport(directory.root(), gatewayDirectories, store);
        var saver = new IndexSaver(store, this::listSnapshotPoints, expiryTimeSupplier);
        tasks = List.of(
                new PeriodicTask("A gateway's fills cannot be imported: ", fillImport::importFiles),
                new PeriodicTask("A snapshot cannot be read: ", catalog::addUnreadFiles),
                new PeriodicTask("The index cannot be saved: ", saver::saveIfDue));
    }

    private boolean isIndexedAfter(ArchivedSnapshot snapshot) {
        return indexer.hasRowsAfter(snapshot.getPosition(), snapshot.timeMs());
    }

    private List<IndexSaver.SnapshotPoint> listSnapshotPoints() {
        return catalog.listSnapshots().stream()
                .map(snapshot -> new IndexSaver.SnapshotPoint(
                        snapshot.getPosition(),
                        snapshot.timeMs(),
                        snapshot.getCheckpoint().rulesVersion() == RulesVersion.CURRENT))
                .toList();
    }

    private static ScheduledExecutorService createExecutor(String threadName, int threadCount) {
        return Executors.newScheduledThreadPool(
                threadCount, Thread.ofPlatform().name(threadName).daemon().factory());
    }

    /** Starts the agents and the status port, and returns the latter. */
    TelemetryServer startAgents() {
        var telemetry = new TelemetryServer(
                new InetSocketAddress(config.host(), config.statusPort()),
                credentials,
                createMetrics(),
                () -> getLagMs() < MAX_LAG_MS && !stallDetector.isStalled(),
                () -> RegistryJson.MAPPER.writeValueAsString(getStatus()));
        var _ = createExecutor("registry", 1)
                .scheduleWithFixedDelay(clusters::refreshClusters, 0, REGISTRY_INTERVAL_MS, TimeUnit.MILLISECONDS);
        var _ = createExecutor("stall-detector", 1).scheduleWithFixedDelay(this::sampleEngine, 0, 1, TimeUnit.SECONDS);
        ScheduledExecutorService taskExecutor = createExecutor("index-tasks", 1);
        for (PeriodicTask task : tasks) {
            var _ = taskExecutor.scheduleWithFixedDelay(task, 0, 1, TimeUnit.SECONDS);
        }
        logLoop.start(logCopier);
        snapshotLoop.start(snapshotCopier);
        indexLoop.start(indexer);
        serverLoop.start(historyServer);
        return telemetry;
    }

    private void sampleEngine() {
        long position = indexer.getExecutingPosition();
        stallDetector.recordSample(position, position, System.nanoTime());
    }

    private Metrics createMetrics() {
        var metrics = new Metrics();
        metrics.registerGauge("archive_position", "Last durable input position", writer::getDurablePosition);
        metrics.registerGauge("archive_lag_ms", "Age of the last archived entry", this::getLagMs);
        metrics.registerGauge("archive_index_lag_ms", "Log time that is archived but not indexed", this::getIndexLagMs);
        metrics.registerGauge("archive_log_bytes", "Size of the compressed log", log::getSizeBytes);
        metrics.registerGauge(
                "archive_holes",
                "Holes in the archived log",
                () -> log.listHoles().size());
        metrics.registerGauge(
                "alarms", "Alarms listed in /status", () -> listAlarms().size());
        return metrics;
    }

    private long getLagMs() {
        return archiveClock.measureLagMs();
    }

    private long getIndexLagMs() {
        return Math.max(0, log.getLastTimeMs() - indexer.getIndexedState().timeMs());
    }

    private ArchiveStatus getStatus() {
        return new ArchiveStatus(
                ArchiveStatus.FORMAT_VERSION,
                archiveId,
                RulesVersion.CURRENT,
                logCopier.findSourceName().orElse(null),
                log.listRanges().stream()
                        .mapToLong(LogRange::firstPosition)
                        .findFirst()
                        .orElse(0),
                writer.getDurablePosition(),
                getLagMs(),
                indexer.getIndexedState().position(),
                getIndexLagMs(),
                stallDetector.getStalledPosition(),
                log.getSizeBytes(),
                catalog.listSnapshots().stream()
                        .map(snapshot -> snapshot.getCheckpoint().epoch())
                        .toList(),
                findReplayStartTimeMs(),
                archiveClock.getExpiryTimeMs(),
                log.listHoles(),
                listAlarms());
    }

    private long findReplayStartTimeMs() {
        List<LogRange> ranges = log.listRanges();
        return catalog.listSnapshots().stream()
                .filter(snapshot -> ranges.stream().anyMatch(range -> range.isContinuationOf(snapshot.getPosition())))
                .mapToLong(ArchivedSnapshot::timeMs)
                .min()
                .orElse(0);
    }

    private List<String> listAlarms() {
        List<String> alarms = new ArrayList<>(catalog.listDefects());
        snapshotCopier.findAlarm().ifPresent(alarms::add);
        store.findAlarm().ifPresent(alarms::add);
        indexer.findAlarm().ifPresent(alarms::add);
        stallDetector.findAlarm().ifPresent(alarms::add);
        tasks.forEach(task -> task.findAlarm().ifPresent(alarms::add));
        if (getIndexLagMs() >= MAX_LAG_MS) {
            alarms.add("History reads are refused until the index reaches position=" + log.getLastPosition());
        }
        if (getLagMs() >= MAX_LAG_MS) {
            alarms.add("The archive has no entry after position=" + log.getLastPosition() + " time="
                    + Instant.ofEpochMilli(log.getLastTimeMs()));
        }
        for (LogRange hole : log.listHoles()) {
            alarms.add("The archive has a hole from time=" + Instant.ofEpochMilli(hole.firstTimeMs()) + " to time="
                    + Instant.ofEpochMilli(hole.lastTimeMs()));
        }
        return alarms;
    }
}
