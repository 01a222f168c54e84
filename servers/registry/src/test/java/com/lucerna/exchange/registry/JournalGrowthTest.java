package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.EXCHANGE_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static com.lucerna.exchange.registry.RegistryFixture.assertRefused;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalTree;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.registry.journal.DatabaseFiles;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.CheckpointSubmission;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.KeyChanges;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The compaction of the journal, with smaller thresholds than the default ones. */
class JournalGrowthTest {
    private static final JournalCompaction.Thresholds THRESHOLDS = new JournalCompaction.Thresholds(16 << 10, 50, 10);
    private static final long START_MS = 1_800_000_000_000L;

    @TempDir
    Path directory;

    @Test
    void journalDoesNotGrowWithChangesThatReplaceOneRow() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            long earlierBytes = recordKeysAndCountBytes(registry, 1, 200);

            assertThat(recordKeysAndCountBytes(registry, 201, 1_000))
                    .as("the journal's bytes")
                    .isLessThan(2 * earlierBytes);
        }
    }

    /** Each day has one checkpoint, one claim and 10 deposits. The limits are those of docs/settlement.md. */
    @Test
    void noFileOrTableOutgrowsItsDocumentedSizeInAYear() {
        int dayCount = 365;
        Path file = directory.resolve("registry.db");
        Path backup = directory.resolve("backup.db");
        RegistryStatus expectedStatus;
        try (SqliteRegistry registry = startRegistry(new FileJournal(file, EXCHANGE_ID))) {
            fundWallet(registry, 1);
            JournalCompaction compaction = registry.createCompaction(THRESHOLDS);
            for (int day = 1; day <= dayCount; day++) {
                for (int index = 0; index < 10; index++) {
                    depositFunds(registry, START_MS + TimeUnit.DAYS.toMillis(day) + index);
                }
                assertThat(registerAndClaim(registry, day)).isEqualTo(1);
                finishCompaction(compaction);
            }
            expectedStatus = registry.getStatus();
            DatabaseFiles.copyDatabase(file, backup);
        }

        Map<String, List<String>> rows = readTables(new FileJournal(file, EXCHANGE_ID));
        assertThat(readTables(new FileJournal(backup, EXCHANGE_ID))).isEqualTo(rows);
        long snapshotBytes = 80L * THRESHOLDS.depositCount() + 550L * dayCount;
        assertThat(file.toFile().length()).isLessThan(4 * snapshotBytes + THRESHOLDS.minJournalBytes());
        Map<String, Long> maxRowCounts = Map.of(
                "checkpoints",
                (long) dayCount,
                "equity_limits",
                (long) dayCount,
                "deposits",
                THRESHOLDS.depositCount() + THRESHOLDS.pageLength() + snapshotBytes / 300,
                "pruned_request_ranges",
                3L);
        rows.forEach((name, table) -> assertThat((long) table.size())
                .as("rows of table=%s", name)
                .isLessThanOrEqualTo(maxRowCounts.getOrDefault(name, 2L)));
        try (SqliteRegistry registry = startRegistry(new FileJournal(file, EXCHANGE_ID))) {
            assertThat(registry.getStatus()).isEqualTo(expectedStatus);
            assertThat(registerAndClaim(registry, dayCount)).isZero();
            assertRefused(
                    RefusalCode.REQUEST_ID_REUSED, () -> depositFunds(registry, START_MS + TimeUnit.DAYS.toMillis(1)));
            assertThat(depositFunds(registry, START_MS + TimeUnit.DAYS.toMillis(dayCount) + 9)
                            .number())
                    .isEqualTo(expectedStatus.lastDepositNumber());
        }
    }

    @Test
    void repeatsNoPrunedDepositAndPrunesNoneThatTheCheckpointLacks() {
        var random = new SplittableRandom(1);
        List<Long> requestIds = LongStream.range(0, 40)
                .flatMap(index ->
                        LongStream.of(index, ~index, START_MS + index, 1000 * START_MS + index, random.nextLong()))
                .boxed()
                .toList();
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            fundWallet(registry, 1);
            requestIds.forEach(id -> depositFunds(registry, id));
            registerAndClaim(registry, 1);
            LongStream.range(1_000, 1_100).forEach(id -> depositFunds(registry, id));

            finishCompaction(registry.createCompaction(THRESHOLDS));

            assertThat(registry.getDeposits(0, 1).getFirst().number()).isEqualTo(191);
            requestIds
                    .subList(0, 190)
                    .forEach(id -> assertRefused(RefusalCode.REQUEST_ID_REUSED, () -> depositFunds(registry, id)));
            assertThat(LongStream.of(40, START_MS + 40, 1000 * START_MS + 40)
                            .map(id -> depositFunds(registry, id).number()))
                    .containsExactly(301L, 302L, 303L);
        }
    }

    @Test
    @ExpectedFailure(bug = "r6-k46-journal-is-never-truncated", message = "a deposit with an unused id")
    void acceptsAnUnusedIdBetweenTwoPrunedOnes() {
        try (SqliteRegistry registry = SqliteRegistry.createInMemory(GENESIS)) {
            fundWallet(registry, 1);
            LongStream.concat(LongStream.of(START_MS, START_MS + 60_000), LongStream.range(0, 200))
                    .forEach(id -> depositFunds(registry, id));
            registerAndClaim(registry, 1);
            LongStream.range(1_000, 1_100).forEach(id -> depositFunds(registry, id));
            finishCompaction(registry.createCompaction(THRESHOLDS));

            assertThat(catchThrowable(() -> depositFunds(registry, START_MS + 1_000)))
                    .as("a deposit with an unused id")
                    .isNull();
        }
    }

    /** Transfers go on between the steps, and some leaders fail in the middle of a snapshot. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void compactedJournalHoldsEveryRowOfTheCompleteOne(long seed) {
        var random = new SplittableRandom(seed);
        var journal = new MemoryJournal(EXCHANGE_ID);
        try (SqliteRegistry registry = startRegistry(journal);
                var follower = new JournaledTables(journal, EXCHANGE_ID, SqliteRegistry.readSchema());
                var laggingFollower = new JournaledTables(journal, EXCHANGE_ID, SqliteRegistry.readSchema())) {
            fundWallet(registry, 0);
            depositFunds(registry, 0);
            laggingFollower.catchUp();
            JournalCompaction compaction = registry.createCompaction(THRESHOLDS);
            for (int step = 1; step <= 600; step++) {
                switch (random.nextInt(40)) {
                    case 0 -> compaction = registry.createCompaction(THRESHOLDS);
                    case 1, 2 -> registerAndClaim(registry, step);
                    case 3, 4, 5, 6 -> fundWallet(registry, step);
                    case 7, 8, 9 -> registry.postKeyChanges(new KeyChanges(step, List.of(1 + random.nextInt(step))));
                    default -> depositFunds(registry, step);
                }
                follower.catchUp();
                if (compaction.isDue()) {
                    compaction.runStep();
                }
            }
            follower.catchUp();

            assertThat(registry.getJournalBase(Long.MAX_VALUE)).isPositive();
            assertThat(readTables(journal)).isEqualTo(readRows(follower));
            laggingFollower.catchUp();
            assertThat(readRows(laggingFollower)).isEqualTo(readRows(follower));
        }
    }

    @Test
    void returnedSnapshotShowsNothingBeforeItsEndAndReplacesNoLaterBranch() {
        try (SqliteRegistry original = SqliteRegistry.createInMemory(GENESIS);
                SqliteRegistry old = SqliteRegistry.createInMemory(GENESIS);
                SqliteRegistry continued = SqliteRegistry.createInMemory(GENESIS)) {
            fundWallet(original, 1);
            LongStream.range(0, 100).forEach(id -> depositFunds(original, id));
            finishCompaction(original.createCompaction(THRESHOLDS));
            JournalReceipt receipt = original.renewReceipt(JournalReceipt.NONE);
            List<JournalPage> pages = readPages(original);
            continued.voidLaterReceipts(0);
            for (SqliteRegistry registry : List.of(old, continued)) {
                assertThatThrownBy(() -> registry.renewReceipt(receipt)).hasMessageContaining("lacks confirmed");
            }

            assertThat(continued.restoreJournal(pages)).isEqualTo(2);
            assertThat(old.restoreJournal(pages, /* isConfirmed= */ true)).isEqualTo(1);
            for (JournalPage page : pages.subList(0, pages.size() - 1)) {
                assertThat(old.restoreJournal(List.of(page))).isEqualTo(page.entryCount());
                assertThat(old.getEntryCount())
                        .as("the journal before the end of the first upload")
                        .isEqualTo(1);
            }
            assertThat(old.restoreJournal(List.of(pages.getLast()))).isEqualTo(1);
            for (JournalPage page : pages) {
                assertThatThrownBy(old::getStatus).hasMessageContaining("lacks confirmed");
                assertThat(old.restoreJournal(List.of(page))).isEqualTo(page.entryCount());
            }
            assertThat(old.renewReceipt(receipt)).isEqualTo(receipt);
            assertThat(old.getDeposits(0, 100)).isEqualTo(original.getDeposits(0, 100));
        }
    }

    private static long recordKeysAndCountBytes(SqliteRegistry registry, int firstKeyId, int lastKeyId) {
        JournalCompaction compaction = registry.createCompaction(THRESHOLDS);
        IntStream.rangeClosed(firstKeyId, lastKeyId).forEach(keyId -> {
            registry.postKeyChanges(new KeyChanges(keyId, List.of()));
            finishCompaction(compaction);
        });
        return readPages(registry).stream()
                .mapToLong(page -> page.toBytes().length)
                .sum();
    }

    /** Returns a page for each entry. */
    private static List<JournalPage> readPages(SqliteRegistry registry) {
        return LongStream.range(registry.getJournalBase(Long.MAX_VALUE), registry.getEntryCount())
                .mapToObj(count -> registry.getJournalPage(count, count + 1))
                .toList();
    }

    private static void finishCompaction(JournalCompaction compaction) {
        while (compaction.isDue()) {
            compaction.runStep();
        }
    }

    private static SqliteRegistry startRegistry(Journal journal) {
        var registry = new SqliteRegistry(journal, GENESIS);
        registry.catchUp();
        return registry;
    }

    private static void fundWallet(SqliteRegistry registry, long requestId) {
        registry.fundAccounts(
                FundingRequest.createFaucetRequest(requestId, List.of(new Grant(ACCOUNT_ID, 1L << 40, 0))));
    }

    private static Deposit depositFunds(SqliteRegistry registry, long requestId) {
        return registry.depositFunds(GENESIS.deriveWalletKey(ACCOUNT_ID).createDepositRequest(requestId, 1_000));
    }

    /** Registers a checkpoint with every deposit and a withdrawn total of {@code epoch}, and returns what its claim pays. */
    private static long registerAndClaim(SqliteRegistry registry, long epoch) {
        RegistryStatus status = registry.getStatus();
        List<WithdrawalLeaf> leaves = List.of(new WithdrawalLeaf(ACCOUNT_ID, epoch));
        var checkpoint = new Checkpoint(
                EXCHANGE_ID,
                1,
                epoch,
                epoch,
                6,
                Digest.ZERO,
                Digest.ZERO,
                new WithdrawalTree(leaves).getRoot(),
                status.lastDepositNumber(),
                status.depositedTotal());
        if (status.latestEpoch() < epoch) {
            registry.postCheckpoint(new CheckpointSubmission(
                    new CheckpointCertificate(checkpoint, RegistryFixture.signStatement(checkpoint, 1, 0, 1)), leaves));
        }
        return registry.claimWithdrawal(registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow())
                .paidAmount();
    }

    /** Closes {@code journal}. */
    private static Map<String, List<String>> readTables(Journal journal) {
        try (var tables = new JournaledTables(journal, EXCHANGE_ID, SqliteRegistry.readSchema())) {
            tables.catchUp();
            return readRows(tables);
        }
    }

    private static Map<String, List<String>> readRows(JournaledTables tables) {
        Map<String, List<String>> rowsByTable = new TreeMap<>();
        for (String name :
                tables.queryRows(row -> row.getString(1), "SELECT name FROM sqlite_schema WHERE type = 'table'")) {
            List<String> columns = tables.queryRows(
                    row -> "quote(" + row.getString(1) + ")", "SELECT name FROM pragma_table_info(?)", name);
            rowsByTable.put(
                    name,
                    tables.queryRows(
                            row -> row.getString(1),
                            "SELECT concat_ws(',', " + String.join(", ", columns) + ") FROM " + name + " ORDER BY 1"));
        }
        return rowsByTable;
    }
}
