package com.lucerna.exchange.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.PendingRestore;
import com.lucerna.exchange.config.RestoredGateway;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.handoff.WatermarkFile;
import com.lucerna.exchange.operator.ownership.OperatorVolumes;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPhase;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.storage.LogSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
    private static final ExchangeHistory HISTORY = new ExchangeHistory(1, 7, 1000, 10, 10);
    private static final List<Long> POSITIONS = List.of(2L, 3L, 4L, 5L);

    @TempDir
    Path directory;

    private RecordedExchange exchange;
    private DataLocation source;

    @BeforeEach
    void createSource() throws IOException {
        exchange = new RecordedExchange(directory);
        source = exchange.writeOperator(1, 5, 3);
        Files.writeString(source.logDirectory().resolve("registry-receipt.json"), "{}");
        Path gateway = Files.createDirectories(exchange.deployment.getDataDirectory("gateway-0"));
        Files.writeString(gateway.resolve("watermark.json"), "{}");
    }

    @Test
    void survivesAKillOrAPowerLossAtEveryStep() throws IOException {
        var random = new SplittableRandom(1);
        boolean isComplete = false;
        for (int stepCount = 0; !isComplete; stepCount++) {
            for (boolean isPowerLost : List.of(false, true)) {
                Path runDirectory = directory.resolve("run");
                var fileSystem = new CrashingFileSystem(runDirectory.resolve("trash"));
                Deployment deployment = copyDeployment(runDirectory.resolve("exchange"));
                var crashing = new Deployment(fileSystem.wrapPath(deployment.directory()), deployment.exchange());
                isComplete = fileSystem.runProcess(stepCount, () -> restoreOperators(crashing));
                if (isPowerLost) {
                    fileSystem.losePower();
                }
                if (!isComplete) {
                    assertWholeOrRefused(deployment);
                    boolean isRepeated = fileSystem.runProcess(random.nextInt(40), () -> restoreOperators(crashing));
                    fileSystem.losePower();
                    assertWholeOrRefused(deployment);
                    if (!isRepeated) {
                        fileSystem.runProcess(Long.MAX_VALUE, () -> restoreOperators(crashing));
                        fileSystem.losePower();
                    }
                }
                assertRestored(deployment);
                Directories.deleteTree(runDirectory);
            }
        }
    }

    @Test
    void retiresTheClustersBeforeTheRestoredOne() {
        Deployment deployment = exchange.deployment;
        ClusterConfig first = deployment.loadCluster(1);
        for (int generation : List.of(2, 3)) {
            deployment.saveCluster(
                    new ClusterConfig(1, generation, generation - 1, first.rulesVersion(), 100, first.operators()));
        }

        try (var transaction = new RestoreTransaction(deployment)) {
            transaction.stageDirectory(deployment.getDataDirectory("operator-2-1"));
            transaction.stageDirectory(deployment.getDataDirectory("operator-3-1"));
            transaction.finishRestore(transaction.commitRestore("operator-2-0", "", HISTORY));
        }

        assertThat(deployment.listGenerations())
                .filteredOn(generation -> Files.exists(deployment.getRetiredMarker(generation)))
                .containsExactly(1);
    }

    /** The command's earlier steps need a registry, so the test calls its last step. */
    @Test
    void warnsThatAnEarlierReleaseCannotReadAnEngineAccountId() throws ReflectiveOperationException {
        var history = new ExchangeHistory(1, 7, 1000, 10, 10, "", Limits.FIRST_ENGINE_ID + 10_000, 0, List.of());
        Method lastStep = RestoreCommand.class.getDeclaredMethod(
                "finishRestore", RestoreTransaction.class, PendingRestore.class, PrintWriter.class);
        lastStep.setAccessible(true);
        var output = new StringWriter();

        try (var transaction = new RestoreTransaction(exchange.deployment)) {
            transaction.stageDirectory(exchange.deployment.getDataDirectory("operator-1-1"));
            lastStep.invoke(
                    null, transaction, transaction.commitRestore("operator-1-0", "", history), new PrintWriter(output));
        }

        assertThat(output.toString()).contains("history_id=7");
        assertThat(output.toString()).as("the output of the restore").contains("Start every server with this release");
    }

    @Test
    void derivesNewSecretsForEveryEngineKeyIdAboveTheSource() {
        int firstId = Limits.FIRST_ENGINE_ID;
        int[] keyIds = {
            firstId - 1, firstId + 4, firstId + 5, firstId + 20_001, Limits.LAST_ENGINE_ID, Limits.LAST_ENGINE_ID + 1
        };
        ExchangeHistory first = saveKeyRanges(ExchangeHistory.ORIGINAL, 0, 7, firstId + 4);
        ExchangeHistory second = saveKeyRanges(first, 7, 8, firstId + 20_000);
        ExchangeHistory ofAbandonedSource = saveKeyRanges(second, 0, 9, firstId + 5);

        assertThat(IntStream.of(keyIds).mapToLong(first::getKeyHistoryId)).containsExactly(0L, 0L, 7L, 7L, 7L, 0L);
        assertThat(IntStream.of(keyIds).mapToLong(second::getKeyHistoryId)).containsExactly(0L, 0L, 7L, 8L, 8L, 0L);
        assertThat(IntStream.of(keyIds).mapToLong(ofAbandonedSource::getKeyHistoryId))
                .containsExactly(0L, 0L, 0L, 9L, 9L, 0L);
    }

    @Test
    void keepsTheSecretsOfAHistoryThatALaterRestoreAbandoned() {
        int firstId = Limits.FIRST_ENGINE_ID;
        ExchangeHistory first = saveKeyRanges(ExchangeHistory.ORIGINAL, 0, 7, firstId);
        ExchangeHistory second = saveKeyRanges(first, 0, 8, firstId + 1);
        ExchangeHistory third = saveKeyRanges(second, 7, 9, firstId + 2);
        ExchangeHistory fourth = saveKeyRanges(third, 8, 10, firstId + 2);
        ExchangeHistory fifth = saveKeyRanges(fourth, 9, 11, firstId + 3);

        assertThat(Stream.of(second, third, fourth, fifth)
                        .map(history -> IntStream.rangeClosed(firstId, firstId + 4)
                                .mapToObj(history::getKeyHistoryId)
                                .toList()))
                .containsExactly(
                        List.of(0L, 0L, 8L, 8L, 8L),
                        List.of(0L, 7L, 7L, 9L, 9L),
                        List.of(0L, 0L, 8L, 10L, 10L),
                        List.of(0L, 7L, 7L, 9L, 11L));
    }

    @Test
    void derivesNewSecretsBelowAHighIdOfTheAdministrator() {
        var keyIds = new TreeSet<>(List.of(1, Limits.FIRST_ENGINE_ID, 21_000_000, Limits.FIRST_OWNER_KEY_ID));

        assertThat(KeyRanges.listUnusedIds(keyIds::ceiling))
                .containsExactly(
                        new KeyRanges.IdRange(Limits.FIRST_ENGINE_ID + 1, 20_999_999),
                        new KeyRanges.IdRange(21_000_001, Limits.LAST_ENGINE_ID));
    }

    /** The log before the registered snapshot has another time than the signed history, as a result that no build reproduces would. */
    @Test
    void startsAtTheRegisteredSnapshotIfTheEarlierLogDoesNotReproduceIt(@TempDir Path otherDirectory)
            throws IOException {
        var otherExchange = new RecordedExchange(otherDirectory);
        otherExchange.alteredPosition = 2;
        DataLocation operator = otherExchange.writeOperator(0, 5, 1, 3);

        try (var transaction = new RestoreTransaction(otherExchange.deployment)) {
            new RestoreStager(otherExchange.deployment, transaction, HISTORY.historyId())
                    .stageServers(operator, List.of(0), 4, otherExchange.certifyEpoch(4), null);
            transaction.finishRestore(transaction.commitRestore("operator-1-0", "", HISTORY));
        }

        assertThat(operator.openSnapshotFiles().listEpochs(SnapshotFiles.MANIFEST))
                .containsExactly(3L, 4L);
        assertThat(RecordedExchange.listPositions(operator)).containsExactly(1L, 2L, 3L, 4L, 5L);
    }

    @Test
    void startsAtNoSnapshotAfterTheRegisteredOneIfThereIsAnEarlierOne(@TempDir Path otherDirectory) throws IOException {
        var otherExchange = new RecordedExchange(otherDirectory);
        DataLocation operator = otherExchange.writeOperator(1, 5, 2, 4);

        try (var history =
                RecordedHistory.openForRestore(otherExchange.deployment, operator, otherExchange.certifyEpoch(3))) {
            assertThat(history.findStartSnapshot().map(StoredSnapshot::getEpoch))
                    .hasValue(2L);
        }
    }

    /** The source has no history id, like the files built from an archive. The last restore, at time 0, started history 7. */
    @ParameterizedTest(name = "endTimeMs={0}")
    @CsvSource({"-1, 0", "0, 7"})
    void keepsTheSecretsOfASourceWithoutAHistoryId(long endTimeMs, long expectedHistoryId) {
        int keyId = Limits.FIRST_ENGINE_ID + 1;
        ExchangeHistory first = saveKeyRanges(ExchangeHistory.ORIGINAL, 0, 7, keyId - 1);
        DataLocation location = DataLocation.locateBackup(directory.resolve("backup"), 1);

        ExchangeHistory second =
                saveKeyRanges(first, RegistryComparison.inferHistoryId(location, endTimeMs, first), 8, keyId);

        assertThat(second.getKeyHistoryId(keyId)).isEqualTo(expectedHistoryId);
        assertThat(second.getKeyHistoryId(keyId + 1)).isEqualTo(8);
    }

    private ExchangeHistory saveKeyRanges(
            ExchangeHistory previous, long sourceHistoryId, long historyId, int maxEngineKeyId) {
        new ExchangeHistory(
                        1,
                        historyId,
                        0,
                        0,
                        0,
                        "",
                        0,
                        0,
                        KeyRanges.extendRanges(
                                previous.keyRanges(),
                                sourceHistoryId,
                                historyId,
                                KeyRanges.listUnusedIds(keyId -> keyId <= maxEngineKeyId ? keyId : -1)))
                .saveHistory(exchange.deployment);
        return ExchangeHistory.loadHistory(exchange.deployment);
    }

    @Test
    void keepsTheReceiptsAndInventsNone() throws IOException {
        var kept = new JournalReceipt(0, 5, 1, 0, 0, Digest.ZERO);
        Files.writeString(
                source.logDirectory().resolve("registry-receipt.json"), RegistryJson.MAPPER.writeValueAsString(kept));

        try (var transaction = new RestoreTransaction(exchange.deployment)) {
            new RestoreStager(exchange.deployment, transaction, HISTORY.historyId())
                    .stageServers(source, List.of(0, 1), 3, null, null);
            transaction.finishRestore(transaction.commitRestore("operator-1-0", "", HISTORY));
        }

        assertThat(Stream.of("operator-1-0", "operator-1-1", "operator-1-2", "gateway-0")
                        .map(name -> JournalReceipt.readFile(
                                exchange.deployment.getDataDirectory(name).resolve("registry-receipt.json"))))
                .containsExactly(kept, JournalReceipt.NONE, JournalReceipt.NONE, JournalReceipt.NONE);
    }

    @Test
    void interruptedRestoreKeepsItsKeyRangesAndOneOfAnEarlierReleaseOpens() throws IOException {
        List<ExchangeHistory.KeyRange> ranges =
                List.of(new ExchangeHistory.KeyRange(5, 1, 2), new ExchangeHistory.KeyRange(7, 3, 4));
        PendingRestore expected;
        try (var transaction = new RestoreTransaction(exchange.deployment)) {
            transaction.stageDirectory(exchange.deployment.getDataDirectory("operator-1-1"));
            expected = transaction.commitRestore(
                    "operator-1-0", "", new ExchangeHistory(1, 7, 1000, 10, 10, "", 8, 9, ranges));
        }

        assertThat(PendingRestore.findRestore(exchange.deployment)).contains(expected);

        Path file = PendingRestore.getFile(exchange.deployment);
        String text = Files.readString(file);
        Files.writeString(file, text.substring(0, text.indexOf("first_engine_account_id")));
        assertThat(PendingRestore.findRestore(exchange.deployment).map(PendingRestore::history))
                .contains(HISTORY);
    }

    @Test
    void backupHoldsTheReceiptAndTheJournal(@TempDir Path backupParent) throws IOException {
        List<String> names = List.of("registry-receipt.json", "registry-journal");
        for (String name : names) {
            Files.writeString(source.logDirectory().resolve(name), name);
        }
        Path backup = backupParent.resolve("backup");

        new BackupWriter(exchange.deployment, source, null, new PrintWriter(Writer.nullWriter())).writeBackup(backup);

        Path directory = DataLocation.locateBackup(backup, 1).logDirectory();
        names.forEach(name -> assertThat(directory.resolve(name)).hasContent(name));
    }

    @Test
    void keepsTheLogBeforeTheSnapshot() {
        restoreOperators(exchange.deployment);
        assertThat(RecordedExchange.listPositions(source)).isEqualTo(POSITIONS);
    }

    @Test
    void dropsTheCertificateOfAnEpochThatTheSourceDoesNotEnd() {
        source.openSnapshotFiles().writeCertificate(exchange.certifyEpoch(6));
        restoreOperators(exchange.deployment);
        assertThat(source.openSnapshotFiles().listEpochs(SnapshotFiles.CERTIFICATE))
                .containsExactly(3L);
    }

    @Test
    void startsFromTheSnapshotOfTheSourceIfTheRegistryIsBehindIt() {
        try (var history = new RecordedHistory(exchange.deployment, source, null)) {
            DataLocation backup = exchange.buildBackup(history, exchange.certifyEpoch(1), directory.resolve("backup"));
            assertThat(backup.openSnapshotFiles().listEpochs(SnapshotFiles.MANIFEST))
                    .containsExactly(3L);
            assertThat(RecordedExchange.listPositions(backup)).isEqualTo(POSITIONS);
        }
    }

    /** A standby or a retired operator is restored in this way. */
    @ParameterizedTest(name = "registeredEpoch={0}")
    @ValueSource(longs = {3, 4, 5})
    void rebuiltFilesKeepTheLogBeforeTheRegisteredCheckpoint(long registeredEpoch) {
        DataLocation backup;
        try (var history = new RecordedHistory(exchange.deployment, source, null)) {
            backup = exchange.buildBackup(history, exchange.certifyEpoch(registeredEpoch), directory.resolve("backup"));
        }

        assertThat(RecordedExchange.listPositions(backup)).isEqualTo(POSITIONS);
        try (var history = new RecordedHistory(exchange.deployment, backup, null)) {
            assertThat(history.getStartAddress()).isEqualTo(new LogAddress(1, registeredEpoch, 1));
            assertThat(history.getCopyAddress()).isEqualTo(new LogAddress(1, 1, 1));
        }
    }

    @Test
    void writesTheRegisteredSnapshotForEveryOperator() {
        CheckpointCertificate registered = exchange.certifyEpoch(4);
        try (var transaction = new RestoreTransaction(exchange.deployment)) {
            new RestoreStager(exchange.deployment, transaction, HISTORY.historyId())
                    .stageServers(source, List.of(0, 1), 4, registered, null);
            transaction.finishRestore(transaction.commitRestore("operator-1-0", "", HISTORY));
        }

        for (String name : List.of("operator-1-0", "operator-1-1")) {
            DataLocation operator = DataLocation.resolveSource(exchange.deployment, name);
            assertThat(RecordedExchange.listPositions(operator)).isEqualTo(POSITIONS);
            try (var history = new RecordedHistory(exchange.deployment, operator, 4L)) {
                assertThat(history.findStartCheckpoint()).hasValue(registered.checkpoint());
                assertThat(history.getStartAddress()).isEqualTo(new LogAddress(1, 4, 1));
            }
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"PENDING", "ABORTED"})
    void repeatsAnAbortThatTheRegistryHolds(ClusterRecord.State registeredState) {
        var plan = new HandoffPlan(8, 20, 2, RulesVersion.CURRENT, HandoffPlan.NONE.membershipDigest());
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + HandoffPlan.ENCODED_BYTES]);
        LogEntry.putHeader(buffer, 0, EntryKind.ANNOUNCE, 1, 6, 5000);
        plan.encode(buffer, LogEntry.HEADER_BYTES);
        var announcement = new Announcement(
                exchange.deployment.exchange().exchangeId(),
                plan.announcementId(),
                DeploymentIdentities.describeCluster(exchange.deployment.loadCluster(1)),
                plan.rulesVersion(),
                plan.handoffEpoch());
        var clusters = new ClusterHistory(List.of(new ClusterRecord(announcement, null, registeredState)));
        DataLocation backup = DataLocation.locateBackup(directory.resolve("backup"), 1);
        try (var history = new RecordedHistory(exchange.deployment, source, null)) {
            LogSettings settings = OfflineCommand.loadLogSettings(exchange.deployment);
            HistoryCopier.copyHistory(
                    history, backup, "backup", settings, 3, new LogEntry().wrap(buffer, 0, buffer.capacity()));
        }

        try (var transaction = new RestoreTransaction(exchange.deployment)) {
            LogEntry lostAbort =
                    LostAbort.findEntry(replayState(backup), clusters).orElse(null);
            new RestoreStager(exchange.deployment, transaction, HISTORY.historyId())
                    .stageServers(backup, List.of(0), 3, null, lostAbort);
            transaction.finishRestore(transaction.commitRestore("backup", "", HISTORY));
        }

        assertThat(replayState(source).getPhase())
                .isEqualTo(
                        registeredState == ClusterRecord.State.ABORTED ? HandoffPhase.ABORTED : HandoffPhase.ANNOUNCED);
    }

    /** The source starts with the snapshot of epoch 3, ends at 5 s, and is of history 0. */
    @ParameterizedTest(name = "registeredEpoch={0} historyId={1} restoredAtMs={2} requestedId={3}")
    @CsvSource({
        "2, 7, 6000, , true",
        "3, 7, 6000, , true",
        "-1, 7, 6000, , true",
        "2, 7, 4000, , true",
        "2, 0, 6000, , false",
        "2, 7, 6000, 7, true",
        "3, 7, 6000, 7, true",
        "2, 5000, 6000, , true",
        "2, 5000, 6000, 5000, true",
        "2, 5000, 6000, 5001, false",
        "2, 7, 6000, 8, true",
        "3, 7, 6000, 8, false",
        "3, 7, 6000, 6, true"
    })
    void refusesAnAbandonedHistory(
            long registeredEpoch, long historyId, long restoredAtMs, @Nullable Long requestedId, boolean isRefused) {
        Replayer.Report report = replayHistory(source, registeredEpoch);

        Throwable refusal = catchThrowable(() -> RegistryComparison.checkLineage(
                source, report, registeredEpoch, new ExchangeHistory(1, historyId, restoredAtMs, 0, 0), requestedId));

        assertThat(refusal != null).isEqualTo(isRefused);
    }

    /** A backup of an earlier release has no history id, so its time decides. */
    @ParameterizedTest(name = "isRestored={0} hasId={1} restoredAtMs={2}")
    @CsvSource({
        "false, true, 4000, true",
        "true, true, 6000, false",
        "false, false, 6000, true",
        "true, false, 4000, false"
    })
    void refusesABackupOfAnAbandonedHistory(boolean isRestored, boolean hasId, long restoredAtMs, boolean isRefused)
            throws IOException {
        if (isRestored) {
            restoreOperators(exchange.deployment);
        }
        Path target = directory.resolve("backup");
        new BackupWriter(exchange.deployment, source, null, new PrintWriter(Writer.nullWriter())).writeBackup(target);
        DataLocation backup = DataLocation.resolveSource(exchange.deployment, target.toString());
        if (!hasId) {
            Files.delete(backup.logDirectory().resolve("backup-history.toml"));
        }
        Replayer.Report report = replayHistory(backup, 3);

        Throwable refusal = catchThrowable(() -> RegistryComparison.checkLineage(
                backup, report, 3, new ExchangeHistory(1, HISTORY.historyId(), restoredAtMs, 0, 0), null));

        assertThat(refusal != null).isEqualTo(isRefused);
    }

    @ParameterizedTest
    @EnumSource
    void refusesASourceWhoseClusterTheRegistryHasAborted(ClusterRecord.State registeredState) {
        ClusterDescription cluster = DeploymentIdentities.describeCluster(exchange.deployment.loadCluster(1));
        var other = new ClusterDescription(2, cluster.members());
        var clusters = new ClusterHistory(List.of(
                new ClusterRecord(new Announcement("test", 0, other, 0, 0), null, ClusterRecord.State.CONFIRMED),
                new ClusterRecord(
                        new Announcement("test", 1, cluster, RulesVersion.CURRENT, 2), null, registeredState)));
        ClusterState state = replayState(source);

        Throwable refusal = catchThrowable(() -> RegistryComparison.checkGeneration(source.name(), state, clusters));

        assertThat(refusal != null).isEqualTo(registeredState == ClusterRecord.State.ABORTED);
    }

    private ClusterState replayState(DataLocation location) {
        return replayHistory(location, -1).state();
    }

    private Replayer.Report replayHistory(DataLocation location, long registeredEpoch) {
        try (var history = new RecordedHistory(exchange.deployment, location, null)) {
            return new Replayer(
                            history,
                            epoch -> Optional.of(epoch)
                                    .filter(_ -> epoch == registeredEpoch)
                                    .map(exchange::certifyEpoch)
                                    .map(CheckpointCertificate::checkpoint),
                            new PrintWriter(Writer.nullWriter()))
                    .replayHistory(Long.MAX_VALUE, (_, _, _, _) -> {});
        }
    }

    /** The log has three segments, and the snapshot is in the last. */
    @ParameterizedTest(name = "segmentIndex={0} fileOffset={1}")
    @CsvSource({"0, 1030, 400", "2, 1030, 400", "0, 47, 400", "2, 47, 380"})
    void readsPastDamageThatASnapshotSupersedes(
            int segmentIndex, int fileOffset, long lastPosition, @TempDir Path otherDirectory) throws IOException {
        var otherExchange = new RecordedExchange(otherDirectory);
        DataLocation operator = otherExchange.writeOperator(0, 400, 380);
        Path segment = Directories.listChildren(operator.logDirectory()).stream()
                .filter(file -> file.getFileName().toString().startsWith("segment-"))
                .sorted()
                .filter(RestoreTest::hasEntries)
                .toList()
                .get(segmentIndex);
        byte[] content = Files.readAllBytes(segment);
        content[fileOffset] ^= (byte) 0x80;
        Files.write(segment, content);

        try (var history = new RecordedHistory(otherExchange.deployment, operator, null)) {
            assertThat(history.findStartSnapshot().map(StoredSnapshot::getEpoch))
                    .hasValue(380L);
            ReplaySource.Entries entries = history.openEntries();
            long position = 380;
            for (LogEntry entry; (entry = entries.readNextEntry()) != null; ) {
                assertThat(entry.getPosition()).isEqualTo(++position);
            }
            assertThat(position).isEqualTo(lastPosition);
        }
    }

    private static boolean hasEntries(Path segment) {
        try {
            return Files.readAllBytes(segment)[47] != 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void keepsWhatTheArchivesHaveCovered() {
        var watermark = ArchiveWatermark.INITIAL.expectArchive().advanceTo(2, 0);
        new WatermarkFile(source.logDirectory()).saveWatermark(watermark);

        restoreOperators(exchange.deployment);

        assertThat(new WatermarkFile(source.logDirectory()).loadWatermark()).isEqualTo(watermark);
        try (var history = new RecordedHistory(exchange.deployment, source, null)) {
            DataLocation backup = exchange.buildBackup(history, exchange.certifyEpoch(4), directory.resolve("backup"));
            assertThat(new WatermarkFile(backup.logDirectory()).loadWatermark()).isEqualTo(watermark);
        }
    }

    @Test
    void startsFromALaterSnapshotIfTheOldestIsDamaged(@TempDir Path otherDirectory) throws IOException {
        var otherExchange = new RecordedExchange(otherDirectory);
        DataLocation operator = otherExchange.writeOperator(1, 5, 3, 4);
        Path chunks = operator.snapshotDirectory().resolve("epoch-0000000003.chunks");
        Files.write(chunks, new byte[(int) Files.size(chunks)]);

        try (var history = new RecordedHistory(otherExchange.deployment, operator, null)) {
            assertThat(history.findStartSnapshot().map(StoredSnapshot::getEpoch))
                    .hasValue(4L);
        }
    }

    @Test
    void refusesASourceWhoseRestoreWroteNoHistoryFile() throws IOException {
        restoreOperators(exchange.deployment);
        Files.delete(exchange.deployment.directory().resolve(ExchangeHistory.FILE_NAME));
        assertThatThrownBy(() -> DataLocation.resolveSource(exchange.deployment, source.name()))
                .hasMessageContaining("partial copy");
    }

    @Test
    void keepsAGatewayThatAlreadyHasTheNewHistory() throws IOException {
        restoreOperators(exchange.deployment);
        Path watermark = exchange.deployment.getDataDirectory("gateway-0").resolve("watermark.json");
        Files.writeString(watermark, "{}");
        restoreOperators(exchange.deployment);
        assertThat(watermark).exists();
    }

    /** Makes the changes of {@code lucerna restore operator-1-0 --accept-loss --id 0 --history-id 7}. */
    private static void restoreOperators(Deployment deployment) {
        try (var transaction = new RestoreTransaction(deployment)) {
            transaction.finishRestore(PendingRestore.findRestore(deployment).orElseGet(() -> {
                new RestoreStager(deployment, transaction, HISTORY.historyId())
                        .stageServers(
                                DataLocation.resolveSource(deployment, "operator-1-0"), List.of(0), 3, null, null);
                return transaction.commitRestore("operator-1-0", "first\n\"second\" \\", HISTORY);
            }));
        }
    }

    private static void assertWholeOrRefused(Deployment deployment) {
        if (PendingRestore.findRestore(deployment).isPresent()) {
            assertThatThrownBy(() -> DataLocation.resolveSource(deployment, "operator-1-0"))
                    .hasMessageContaining("has not finished");
            assertThatThrownBy(() -> OperatorVolumes.claimVolumes(deployment, 1, 0))
                    .hasMessageContaining("has not finished");
        } else if (ExchangeHistory.loadHistory(deployment).equals(HISTORY)) {
            assertRestored(deployment);
        } else {
            assertWholeSource(deployment, DataLocation.resolveSource(deployment, "operator-1-0"));
            assertThat(deployment.getDataDirectory("gateway-0").resolve("watermark.json"))
                    .exists();
        }
    }

    private static void assertRestored(Deployment deployment) {
        assertThat(ExchangeHistory.loadHistory(deployment)).isEqualTo(HISTORY);
        DataLocation operator = DataLocation.resolveSource(deployment, "operator-1-0");
        assertWholeSource(deployment, operator);
        for (Path owned : List.of(operator.logDirectory(), operator.snapshotDirectory())) {
            assertThat(DirectoryOwner.findOwner(owned).map(DirectoryOwner::historyId))
                    .hasValue(HISTORY.historyId());
        }
        Path gateway = deployment.getDataDirectory("gateway-0");
        assertThat(gateway.resolve("watermark.json")).doesNotExist();
        assertThat(RestoredGateway.findMarker(gateway)).hasValue(new RestoredGateway(1, 1));

        Path logDirectory = deployment.getDataDirectory("operator-1-0");
        assertThat(logDirectory.resolve("registry-receipt.json")).exists();
        Path archiveName = Directories.listChildren(logDirectory).stream()
                .map(Path::getFileName)
                .filter(name -> name.toString().startsWith("before-restore-"))
                .findFirst()
                .orElseThrow();
        assertWholeSource(
                deployment,
                new DataLocation(
                        "replaced",
                        1,
                        logDirectory.resolve(archiveName),
                        deployment.getSnapshotDirectory("operator-1-0").resolve(archiveName)));
    }

    private static void assertWholeSource(Deployment deployment, DataLocation location) {
        assertThat(RecordedExchange.listPositions(location)).isEqualTo(POSITIONS);
        assertThat(location.snapshotDirectory().resolve("epoch-0000000003.chunks"))
                .isNotEmptyFile();
        try (var history = new RecordedHistory(deployment, location, null)) {
            assertThat(history.findStartSnapshot().map(StoredSnapshot::getEpoch))
                    .hasValue(3L);
        }
    }

    private Deployment copyDeployment(Path target) throws IOException {
        Path original = exchange.deployment.directory();
        try (Stream<Path> paths = Files.walk(original)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(original.relativize(path)));
            }
        }
        return new Deployment(target, exchange.deployment.exchange());
    }
}
