package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.consensus.DiskCondition;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.fakes.MemoryVolume;
import com.lucerna.exchange.operator.AgentRuntime;
import com.lucerna.exchange.operator.CheckpointResources;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.operator.OperatorReport;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import com.lucerna.exchange.operator.settings.GatewaySet;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.operator.snapshot.registry.RegistryAccess;
import com.lucerna.exchange.operator.snapshot.restore.SnapshotPreload;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.RejectedBatch;
import com.lucerna.exchange.simulator.engine.CheckedEngine;
import com.lucerna.exchange.simulator.engine.DivergentEngine;
import com.lucerna.exchange.simulator.engine.FailingEngine;
import com.lucerna.exchange.simulator.engine.RepeatingEngine;
import com.lucerna.exchange.simulator.engine.SlowEngine;
import com.lucerna.exchange.simulator.runtime.Scheduler;
import com.lucerna.exchange.simulator.runtime.SimulatedDisk;
import com.lucerna.exchange.simulator.runtime.SimulatedProcess;
import com.lucerna.exchange.storage.LogSettings;
import com.lucerna.exchange.storage.OfflineLogEditor;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.storage.SegmentedLog;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** A production operator with its log disk and its snapshot disk. */
public final class OperatorServer extends Server {
    static {
        // Each thread of a run holds the engines of two clusters.
        Engines.reduceCapacity();
    }

    private static final int MAX_ENTRY_BYTES = 72 << 10;

    private static final int MAX_REGISTRY_CALL_NS = 20_000_000;

    private final OperatorSpec spec;
    private final boolean hasTwinEngine;

    private final List<SimulatedDisk> disks;
    private GatewaySet gateways;
    private LogSettings logSettings;
    private List<MemoryVolume> diskImages;
    private DivergentEngine.Divergence initialDivergence = DivergentEngine.Divergence.NONE;

    private boolean isRegistryCut;
    private boolean isEngineStalled;
    private long commandCostNs;
    private int commandsPerBatch;
    private long unpaidCostNs;
    private long engineFreeNs;
    private long durableIndex;
    private long checkedCommitIndex;
    private long maxLogFreeBytes = Long.MAX_VALUE;
    private LongPredicate isFailingPosition = _ -> false;
    private long fatalPosition = -1;
    private long extraLogSyncNs;
    private long constantLogSyncNs;
    private long extraSnapshotSyncNs;
    private @Nullable OperatorNode node;
    private boolean isSitePreferred;
    private @Nullable SegmentedLog log;
    private @Nullable DivergentEngine engine;

    OperatorServer(Environment environment, OperatorSpec spec) {
        super(
                environment,
                "operator-" + spec.getGeneration() + "-" + spec.operatorId(),
                spec.getOwnConfig().host());
        this.spec = spec;
        gateways = spec.getInitialGateways();
        // A twin would not share a planted bug, and would report it before the clients could.
        hasTwinEngine = spec.operatorId() == 0
                && scheduler.getRandom().nextBoolean()
                && environment.plantedBug() == PlantedBug.NONE;
        logSettings =
                LogSettings.createSmall(MAX_ENTRY_BYTES, environment.shape().logBudgetBytes());
        RandomGenerator random = scheduler.getRandom().split();
        disks = List.of(
                new SimulatedDisk(
                        host, random, environment.checks().durability.createWriteObserver(spec.getGeneration())),
                new SimulatedDisk(host, random, _ -> {}));
        SegmentedLog.format(disks.getFirst(), logSettings);
        diskImages = copyDisks();
    }

    @Override
    void assembleProgram(SimulatedProcess process) {

        disks.forEach(SimulatedDisk::clearReportedError);
        var metrics = new Metrics();
        Runnable wake = process::wake;
        NanoClock processClock = process.getNanoClock();
        unpaidCostNs = 0;
        SegmentedLog newLog = SegmentedLog.open(
                disks.getFirst(),
                OperatorLog.fitLargestEntry(logSettings),
                SnapshotPreload.findCheckpointIndex(disks.getLast(), spec.getGeneration()),
                metrics,
                wake,
                wake,
                wake);
        log = newLog;
        durableIndex = newLog.getDurableIndex();
        checkedCommitIndex = 0;
        scheduler.writeTrace(
                host + " found its log " + newLog.getDiskCondition() + " with lastIndex=" + newLog.getLastIndex());
        var identity = new PeerIdentity(PeerIdentity.Role.OPERATOR, spec.getGeneration(), spec.operatorId());
        node = new OperatorNode(
                spec,
                new AgentRuntime(
                        _ -> process.createNetwork(identity),
                        _ -> wake,
                        () -> processClock.nanoTime() + unpaidCostNs,
                        host.getEpochClock(),
                        scheduler.getRandom().split(),
                        metrics),
                new OperatorLog(
                        new FaultyLog(newLog, environment.plantedBug(), this::recordLogProgress),
                        new LogSpace(
                                () -> Math.min(newLog.getFreeBytes(), maxLogFreeBytes),
                                newLog::getCapacityBytes,
                                environment.shape().logBudgetBytes()),
                        newLog::getDamagedIndex),
                new CheckpointResources(
                        disks.getLast(),
                        SnapshotSettings.DEFAULTS,
                        environment.identity().getSigningKey(spec.getGeneration(), spec.operatorId()),
                        new RegistryAccess(
                                environment.registry().createServerAccess(() -> isRegistryCut),
                                process.createExecutor(this::drawRegistryCallNs),
                                () -> false)),
                this::wrapEngine);
        node.offerGateways(gateways);
        node.setSitePreferred(isSitePreferred);
        node.getAgents().forEach((role, agent) -> {
            switch (role) {
                case SNAPSHOT -> process.addBlockingAgent(agent, () -> drawSyncNs(extraSnapshotSyncNs));
                case REGISTRY -> process.addBlockingAgent(agent, this::drawRegistryCallNs);
                case ENGINE -> process.addBlockingAgent(agent, this::takeEngineDelayNs);
                case MEMORY -> {}
                default -> process.addAgent(agent);
            }
        });
        process.addBlockingAgent(newLog.getWriterAgent(), () -> constantLogSyncNs + drawSyncNs(extraLogSyncNs));
        process.addBlockingAgent(newLog.getBackgroundAgent(), () -> drawSyncNs(extraLogSyncNs));
    }

    private long drawSyncNs(long extraSyncNs) {
        return 1 + scheduler.getRandom().nextLong(2 * (environment.shape().syncNs() + extraSyncNs));
    }

    /** The engine's thread sees the cost of a duty cycle on its clock at once, and waits for it afterwards. */
    private long takeEngineDelayNs() {
        // An idle process runs only once a millisecond, and that lateness must not reduce the capacity.
        engineFreeNs = Math.max(engineFreeNs, scheduler.getNowNs() - Scheduler.NANOS_PER_MILLI) + unpaidCostNs;
        unpaidCostNs = 0;
        return isEngineStalled ? TimeUnit.HOURS.toNanos(1) : Math.max(0, engineFreeNs - scheduler.getNowNs());
    }

    /** Sets the time that the engine takes for a command, which is 0 at first. A login or a query takes several times as long. */
    public void setCommandCostNs(long costNs) {
        commandCostNs = costNs;
    }

    /** Sets the fixed cost of a batch, as a number of commands. It is 0 at first. */
    public void setBatchCost(int commandCount) {
        commandsPerBatch = commandCount;
    }

    /** Stops the engine's thread alone, until the returned action runs. */
    public Runnable stallEngine() {
        isEngineStalled = true;
        Runnable endStall = beginStall();
        return () -> {
            isEngineStalled = false;
            endStall.run();
        };
    }

    /** Holds all that the feed port sends, until the returned action runs. */
    public Runnable stallFeedLinks() {
        return environment.fabric().stallPort(host, spec.getOwnConfig().feedPort());
    }

    public Runnable cutRegistryLink() {
        isRegistryCut = true;
        return () -> isRegistryCut = false;
    }

    private long drawRegistryCallNs() {
        return scheduler.getRandom().nextLong(MAX_REGISTRY_CALL_NS);
    }

    private Engine wrapEngine(Engine productionEngine) {
        Engine inner = environment.plantedBug() == PlantedBug.EXECUTE_RESEND_TWICE
                ? new RepeatingEngine(productionEngine)
                : productionEngine;
        var checked = new CheckedEngine(
                new FailingEngine(
                        new SlowEngine(
                                inner,
                                commandCount -> unpaidCostNs += commandCount * commandCostNs,
                                () -> commandsPerBatch),
                        position -> isFailingPosition.test(position),
                        position -> position == fatalPosition),
                environment.executions(),
                hasTwinEngine);
        engine = new DivergentEngine(checked);
        engine.setPendingDivergence(initialDivergence);
        return engine;
    }

    @Override
    void releaseProgram() {
        reportCommits();
        if (log != null) {
            reportUnsyncedEntries(log);
        }
        if (node != null) {
            disks.forEach(disk -> disk.setDiscardingChanges(true));
            node.getAgents().values().forEach(Agent::onClose);
            disks.forEach(disk -> disk.setDiscardingChanges(false));
        }
        node = null;
        log = null;
        engine = null;
    }

    /** Runs in each duty cycle of Raft. */
    private void recordLogProgress(long newDurableIndex) {
        durableIndex = newDurableIndex;
        reportCommits();
    }

    private void reportCommits() {
        if (node == null || log == null) {
            return;
        }
        long commitIndex = Math.min(node.getCommitIndex(), log.getLastIndex());
        for (long index = Math.max(checkedCommitIndex, log.getBaseIndex()) + 1; index <= commitIndex; index++) {
            environment.executions().addCommit(spec.getGeneration(), index, log.getTerm(index));
        }
        checkedCommitIndex = commitIndex;
    }

    private void reportUnsyncedEntries(SegmentedLog crashedLog) {
        LogReader reader = crashedLog.openReader();
        long firstIndex = Math.max(durableIndex, crashedLog.getBaseIndex()) + 1;
        for (long index = firstIndex; index <= crashedLog.getLastIndex() && reader.tryRead(index); index++) {
            if (reader.getType() == EntryType.APPLICATION) {
                environment
                        .executions()
                        .addUnsyncedEntry(
                                new LogEntry().wrap(reader.getBuffer(), reader.getOffset(), reader.getLength()));
            }
        }
    }

    /** Only an error of the log's disk or an injected exception may stop an operator. */
    @Override
    boolean isFailureExpected(Throwable failure) {
        return disks.getFirst().hasReportedError() || failure instanceof FailingEngine.InjectedException;
    }

    /** Returns the operator's status, or null while it is down or paused. */
    public @Nullable OperatorReport createReport() {
        return node != null && isRunning() ? node.createReport() : null;
    }

    public boolean matchesReport(Predicate<OperatorReport> condition) {
        OperatorReport report = createReport();
        return report != null && condition.test(report);
    }

    long getLastLogIndex() {
        return log == null ? 0 : log.getLastIndex();
    }

    /** Returns whether the running program found its log empty or damaged. */
    public boolean hasStartedWithLostLog() {
        return log != null && log.getDiskCondition() != DiskCondition.INTACT;
    }

    /** Makes the running operator keep its log for an archive, which never reports. */
    public void expectArchive() {
        if (node != null) {
            node.getArchivePin().enablePin();
        }
    }

    /** The same, for the archives with the ids 0 and 1. */
    public void expectTwoArchives() {
        expectArchive();
        if (node != null) {
            node.getArchivePin().getSecondCopyPin().setArchiveIds(List.of(0, 1));
        }
    }

    /** Tells the running operator that an archive holds all that it has verified. */
    public void reportArchivedLog() {
        reportArchivedLog(1);
    }

    /** The same, for an archive that starts at {@code firstPosition}. */
    public void reportArchivedLog(long firstPosition) {
        reportArchivedLog(0, firstPosition);
    }

    public void reportArchivedLog(int archiveId, long firstPosition) {
        if (node != null) {
            OperatorReport report = node.createReport();
            node.getArchivePin()
                    .recordReport(new ArchiveSlot(
                            archiveId,
                            firstPosition,
                            firstPosition,
                            report.verifiedPosition(),
                            report.execution().timeMs()));
        }
    }

    /** Installs a manifest with {@code newGateways}. */
    public void setGateways(GatewaySet newGateways) {
        gateways = newGateways;
        if (node != null) {
            node.offerGateways(newGateways);
        }
    }

    public boolean isGatewayRemovable(int gatewayIndex) {
        return node != null && node.isGatewayRemovable(gatewayIndex);
    }

    public void declareArchivesLost() {
        if (node != null) {
            node.getArchivePin().declareArchivesLost();
        }
    }

    public void requestLeadership() {
        if (node != null && isRunning()) {
            node.requestLeadership();
        }
    }

    public void preferSite() {
        isSitePreferred = true;
        if (node != null) {
            node.setSitePreferred(true);
        }
    }

    public void requestAbort(long announcementId) {
        if (node != null && isRunning()) {
            node.requestAbort(announcementId);
        }
    }

    public void requestRulesRaise(int rulesVersion) {
        if (node != null && isRunning()) {
            node.requestRulesRaise(rulesVersion);
        }
    }

    public Runnable failNextWrite(SimulatedDisk.PendingFault fault) {
        SimulatedDisk disk = disks.get(scheduler.getRandom().nextInt(4) == 0 ? 1 : 0);
        disk.setPendingFault(fault);
        return () -> disk.setPendingFault(SimulatedDisk.PendingFault.NONE);
    }

    /** Adds to the mean duration of a write on each disk until the returned action runs. */
    public Runnable slowDisks(long logDelayMs, long snapshotDelayMs) {
        addDiskDelays(logDelayMs, snapshotDelayMs);
        Runnable endStall = beginStall();
        return () -> {
            addDiskDelays(-logDelayMs, -snapshotDelayMs);
            endStall.run();
        };
    }

    /** Adds exactly {@code delayMs} to each sync of the log's entries until the returned action runs. */
    public Runnable delayLogSyncs(long delayMs) {
        constantLogSyncNs += delayMs * Scheduler.NANOS_PER_MILLI;
        Runnable endStall = beginStall();
        return () -> {
            constantLogSyncNs -= delayMs * Scheduler.NANOS_PER_MILLI;
            endStall.run();
        };
    }

    private void addDiskDelays(long logDelayMs, long snapshotDelayMs) {
        extraLogSyncNs += logDelayMs * Scheduler.NANOS_PER_MILLI;
        extraSnapshotSyncNs += snapshotDelayMs * Scheduler.NANOS_PER_MILLI;
    }

    public Runnable fillDisks() {
        disks.forEach(disk -> disk.setFull(true));
        return () -> disks.forEach(disk -> disk.setFull(false));
    }

    public Runnable fillSnapshotDisk() {
        disks.getLast().setFull(true);
        return () -> disks.getLast().setFull(false);
    }

    /** Makes the log report at most {@code freeBytes} of free space, although its writes succeed. */
    public Runnable limitLogSpace(long freeBytes) {
        maxLogFreeBytes = freeBytes;
        return () -> maxLogFreeBytes = Long.MAX_VALUE;
    }

    /** Reduces the log's volume to {@code capacityBytes} until the returned action runs. */
    public Runnable limitLogVolume(long capacityBytes) {
        return disks.getFirst().limitCapacity(capacityBytes);
    }

    public Runnable limitSnapshotVolume(long capacityBytes) {
        return disks.getLast().limitCapacity(capacityBytes);
    }

    /** Sets {@code max_payload_bytes} for the next start. */
    public void setMaxPayloadBytes(int maxPayloadBytes) {
        logSettings = new LogSettings(
                logSettings.segmentBytes(),
                logSettings.maxBytes(),
                logSettings.preallocatedBytes(),
                logSettings.cacheBytes(),
                maxPayloadBytes);
    }

    /** Makes every engine throw on the requests of the batches that {@code isFailing} selects, until the returned action runs. */
    public Runnable failEngineAt(LongPredicate isFailing) {
        isFailingPosition = isFailing;
        return () -> isFailingPosition = _ -> false;
    }

    /** Makes every engine throw in the batch at {@code position} whatever its requests, until the returned action runs. */
    public Runnable failEngineOutsideRequests(long position) {
        fatalPosition = position;
        return () -> fatalPosition = -1;
    }

    /** Cuts the power, rejects the batch at {@code position} as {@code lucerna reject-input} does, and returns the restart. */
    public Runnable rejectInput(long position) {
        Runnable restart = cutPower();
        MemoryVolume content = disks.getFirst().copyContent();
        try (var reader = new OfflineLogReader(content)) {
            var entry = new LogEntry();
            for (long index = reader.getBaseIndex() + 1;
                    index <= reader.getLastIndex() && reader.tryRead(index);
                    index++) {
                if (reader.getType() == EntryType.APPLICATION
                        && entry.wrap(reader.getBuffer(), reader.getOffset(), reader.getLength())
                                        .getPosition()
                                == position) {
                    OfflineLogEditor.replacePayload(content, index, RejectedBatch.expireRequests(entry));
                    break;
                }
            }
        }
        disks.getFirst().restoreContent(content);
        return restart;
    }

    /** Wipes the log disk, and sometimes the snapshot disk too. */
    public Runnable wipeDisks() {
        Runnable restart = cutPower();
        disks.subList(0, scheduler.getRandom().nextInt(1, 3)).forEach(SimulatedDisk::wipe);
        return restart;
    }

    /** Replaces the log disk with its last saved image, and sometimes the snapshot disk too. */
    public Runnable rollBackDisks() {
        return rollBackDisks(1 + scheduler.getRandom().nextInt(2));
    }

    public Runnable rollBackDisks(int diskCount) {
        Runnable restart = cutPower();
        for (int index = 0; index < diskCount; index++) {
            disks.get(index).restoreContent(diskImages.get(index));
        }
        return restart;
    }

    /** Deletes the oldest files of the log during a power cut, and returns the restart. */
    public Runnable deleteOldestLogSegments(int segmentCount) {
        Runnable restart = cutPower();
        MemoryVolume content = disks.getFirst().copyContent();
        content.listNames().stream()
                .filter(name -> name.startsWith("segment-"))
                .sorted()
                .limit(segmentCount)
                .forEach(content::delete);
        disks.getFirst().restoreContent(content);
        return restart;
    }

    public Runnable flipLogBit() {
        return flipLogBit("");
    }

    public Runnable flipLogBit(String fileNamePrefix) {
        return flipBit(disks.getFirst(), fileNamePrefix);
    }

    public Runnable flipSnapshotBit() {
        return flipBit(disks.getLast(), "");
    }

    private Runnable flipBit(SimulatedDisk disk, String fileNamePrefix) {
        Runnable restart = cutPower();
        scheduler.writeTrace(host + " has a flipped bit in " + disk.flipRandomBit(fileNamePrefix));
        return restart;
    }

    /** Makes the present engine diverge once, unless the returned action runs first. The operator must heal itself. */
    public Runnable diverge(DivergentEngine.Divergence divergence) {
        environment.executions().expectDivergence();
        setPendingDivergence(divergence);
        return () -> setPendingDivergence(DivergentEngine.Divergence.NONE);
    }

    /** Makes every engine, restored ones too, get its first results wrong until the returned action runs. */
    public Runnable divergeRepeatedly() {
        Runnable disarm = diverge(DivergentEngine.Divergence.OUTPUT);
        initialDivergence = DivergentEngine.Divergence.OUTPUT;
        return () -> {
            initialDivergence = DivergentEngine.Divergence.NONE;
            disarm.run();
        };
    }

    private void setPendingDivergence(DivergentEngine.Divergence divergence) {
        if (engine != null) {
            engine.setPendingDivergence(divergence);
        }
    }

    void saveDiskImages() {
        diskImages = copyDisks();
    }

    private List<MemoryVolume> copyDisks() {
        return disks.stream().map(SimulatedDisk::copyContent).toList();
    }
}
