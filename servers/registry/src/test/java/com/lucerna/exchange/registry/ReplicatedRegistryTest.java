package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RegistryFixture.ACCOUNT_ID;
import static com.lucerna.exchange.registry.RegistryFixture.GENESIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.registry.replication.RaftJournal;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.JsonHttpClient;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PemCertificate;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the registry has committed survives any fault of one replica, without any operator. */
class ReplicatedRegistryTest {
    private static final JournalCompaction.Thresholds SMALL_THRESHOLDS = new JournalCompaction.Thresholds(2_000, 2, 20);

    @TempDir
    Path directory;

    private ReplicaCluster cluster;
    private long requestId = 1;
    private long withdrawnTotal;

    @BeforeEach
    void createCluster() {
        cluster = new ReplicaCluster(directory);
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void catchesUpAnOldMissingEmptyOrDamagedCopy(int id) throws IOException {
        startAndFundVault();
        cluster.stopReplicas(id);
        Runnable rollback = cluster.saveDisk(id);
        Path file = cluster.getJournalFile(id);
        byte[] oldContent = Files.readAllBytes(file);
        List<Executable> faults = List.of(
                () -> {},
                rollback::run,
                () -> Files.write(file, oldContent),
                () -> Files.delete(file),
                () -> Files.write(file, new byte[0]),
                () -> Files.write(file, Arrays.copyOf(oldContent, 5000)),
                () -> cluster.wipeDisk(id));

        for (var fault : faults) {
            assertDoesNotThrow(fault);
            cluster.startReplicas(id);
            checkTransfers();
            cluster.stopReplicas(id);
        }
    }

    @Test
    void replicaBehindThePrunedLogCopiesTheJournalAndVotes() {
        startAndFundVault();
        cluster.stopReplicas(2);
        transferBeyondRetainedEntries();
        cluster.startReplicas(2);
        checkTransfers();
        cluster.stopReplicas(0, 1);

        cluster.startReplicas(0);

        transferFunds(cluster.waitForLeader(0));
    }

    @Test
    void replicaBehindThePrunedLogBecomesReadyWhileDepositsContinue() {
        startAndFundVault();
        cluster.stopReplicas(2);
        transferBeyondRetainedEntries();

        cluster.launchReplica(2);

        cluster.waitUntil("replicaId=2 is ready", () -> {
            long expectedNumber = ++requestId;
            assertThat(cluster.waitForLeader(0)
                            .fundAccounts(createFunding(expectedNumber))
                            .lastDepositNumber())
                    .isEqualTo(expectedNumber);
            return cluster.getStored(2).isReady();
        });
        checkTransfers();
    }

    /** Commits more records than the Raft log retains. */
    private void transferBeyondRetainedEntries() {
        for (int count = 0; count < 30; count++) {
            transferFunds(cluster.waitForLeader(0));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5})
    void servesAfterTwoReplicasHaveLostOnlyTheirJournals(int missedTransferCount) throws IOException {
        startAndFundVault();
        transferBeyondRetainedEntries();
        checkTransfers();
        cluster.stopReplicas(2);
        for (int count = 0; count < missedTransferCount; count++) {
            transferFunds(cluster.waitForLeader(0));
        }
        cluster.stopReplicas(0, 1);
        Files.delete(cluster.getJournalFile(0));
        Files.delete(cluster.getJournalFile(1));

        cluster.startReplicas(0, 1, 2);

        checkTransfers();
    }

    @Test
    void replicaWhoseLeaderStopsDuringTheCopyFormsAMajorityWithIt() throws SQLException {
        startAndFundVault();
        checkTransfers();
        cluster.stopReplicas(2);
        transferBeyondRetainedEntries();
        try (var connection = DriverManager.getConnection("jdbc:sqlite:" + cluster.getJournalFile(2));
                var statement = connection.createStatement()) {
            // The read lock delays the commit of the copy until the leader has stopped.
            statement.executeUpdate("BEGIN; SELECT count(*) FROM entries");
            cluster.launchReplica(2);
            cluster.waitUntil("replicaId=2 imports entries", ReplicatedRegistryTest::isImportingEntries);
            cluster.stopReplicas(0, 1);
        }
        cluster.waitUntil("the import has ended", () -> !isImportingEntries());

        cluster.startReplicas(0);

        transferFunds(cluster.waitForLeader(0));
    }

    private static boolean isImportingEntries() {
        return Thread.getAllStackTraces().values().stream()
                .flatMap(Arrays::stream)
                .anyMatch(frame -> frame.getMethodName().equals("importEntries"));
    }

    @Test
    void catchesUpADiskFromBeforeAllLogsWereReplaced() throws IOException {
        startAndFundVault();
        cluster.stopReplicas(2);
        transferBeyondRetainedEntries();
        transferBeyondRetainedEntries();
        cluster.startReplicas(2);
        checkTransfers();
        cluster.stopReplicas(0, 1, 2);
        Runnable rollback = cluster.saveDisk(2);
        IntStream.range(0, 3).forEach(this::deleteLog);
        cluster.startReplicas(0, 1, 2);
        checkTransfers();
        cluster.stopReplicas(2);
        rollback.run();

        cluster.launchReplica(2);

        checkTransfers();
        cluster.waitUntil("replicaId=2 is ready", cluster.getStored(2)::isReady);
        cluster.stopReplicas(1);
        transferFunds(cluster.waitForLeader(0));
        assertThat(cluster.fatalErrors).isEmpty();
    }

    @Test
    void deletesALogWhoseBaseConflictsWithALeaderThatCannotCommit() throws IOException {
        Path logDirectory = startReplicaFromBeforeAllLogsWereReplaced();

        cluster.waitUntil("replicaId=2 has deleted its log", () -> Files.notExists(logDirectory));
        cluster.startReplicas(1);
        checkTransfers();
    }

    @Test
    @ExpectedFailure(bug = "r6-registry5-01-log-deletion-leaves-no-majority", message = "a leader among two replicas")
    void replicaFromBeforeAllLogsWereReplacedFormsAMajority() throws IOException {
        Path logDirectory = startReplicaFromBeforeAllLogsWereReplaced();

        cluster.waitUntil(
                "replicaId=0 leads, or replicaId=2 has no log",
                () -> cluster.getStored(0).isLeader() || Files.notExists(logDirectory));
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
        cluster.waitUntil(
                "replicaId=0 leads, or replicaId=2 had the time to get a new log",
                () -> cluster.getStored(0).isLeader() || System.nanoTime() - deadlineNs > 0);

        assertThat(cluster.getStored(0).isLeader())
                .as("a leader among two replicas")
                .isTrue();
    }

    /** Launches it as replica 2, beside the current replica 0, and returns its log's directory. */
    private Path startReplicaFromBeforeAllLogsWereReplaced() throws IOException {
        startAndFundVault();
        cluster.stopReplicas(2);
        transferBeyondRetainedEntries();
        cluster.startReplicas(2);
        checkTransfers();
        cluster.stopReplicas(0, 1, 2);
        Runnable rollback = cluster.saveDisk(2);
        IntStream.range(0, 3).forEach(this::deleteLog);
        cluster.startReplicas(0, 1, 2);
        transferBeyondRetainedEntries();
        cluster.stopReplicas(0, 1, 2);
        rollback.run();

        cluster.launchReplica(0);
        cluster.launchReplica(2);
        return cluster.getDataDirectory(2).resolve(RaftJournal.LOG_DIRECTORY_NAME);
    }

    private void deleteLog(int id) {
        IoUtil.delete(
                cluster.getDataDirectory(id)
                        .resolve(RaftJournal.LOG_DIRECTORY_NAME)
                        .toFile(),
                false);
    }

    @Test
    void replicasBehindASnapshotCatchUpAndTakeItBackFromAnOperator() throws IOException {
        startAndFundVault();
        checkTransfers();
        cluster.stopReplicas(0, 1, 2);
        List<Runnable> rollbacks = List.of(cluster.saveDisk(0), cluster.saveDisk(1), cluster.saveDisk(2));
        IntStream.range(0, 3)
                .forEach(id -> cluster.launchReplica(id, stored -> {
                    stored.setCompactionThresholds(SMALL_THRESHOLDS);
                    stored.catchUp();
                }));
        SqliteRegistry leader = cluster.waitForLeader(0);
        try (var operators = cluster.startOperators()) {
            operators.waitForConfirmation();
            transferUntilCompacted(leader);
            cluster.stopReplicas(2);
            transferUntilCompacted(leader);
        }
        cluster.startReplicas(2);
        checkTransfers();
        long entryCount = leader.getEntryCount();
        List<JournalPage> pages = List.of(leader.getJournalPage(0, entryCount));
        JournalReceipt receipt = leader.renewReceipt(JournalReceipt.NONE);
        cluster.stopReplicas(0, 1, 2);
        rollbacks.forEach(Runnable::run);
        cluster.startReplicas(0, 1, 2);
        SqliteRegistry oldLeader = cluster.waitForLeader(0);
        assertThatThrownBy(() -> oldLeader.renewReceipt(receipt)).hasMessageContaining("lacks confirmed entries");

        assertThat(oldLeader.restoreJournal(pages)).isEqualTo(entryCount);

        RegistryFixture.registerWithdrawal(oldLeader, 1, requestId, withdrawnTotal);
        checkTransfers();
        assertThat(cluster.fatalErrors).isEmpty();
    }

    /** Returns once a snapshot has replaced an entry that is appended after this call. */
    private void transferUntilCompacted(SqliteRegistry leader) {
        long entryCount = leader.getEntryCount();
        cluster.waitUntil("a snapshot is complete", () -> {
            if (!leader.createCompaction(SMALL_THRESHOLDS).isDue()) {
                transferFunds(cluster.waitForLeader(0));
            }
            return leader.getJournalBase(Long.MAX_VALUE) > entryCount;
        });
    }

    @Test
    void servesNoRevokedCertificateOnceItReportsTheManifest() {
        startAndFundVault();
        Deployment deployment = cluster.deployment;
        String name = RegistryReplicas.getNodeName(2);
        String serialNumber = PemCertificate.parseCertificate(
                        PemCertificate.readText(deployment.getCertificateFile(name)))
                .getSerialNumber()
                .toString(16);
        try (var client = new JsonHttpClient(
                RegistryReplicas.listReplicas(deployment).getFirst().createUri(),
                RegistryTls.createClientContext(deployment, name))) {
            assertThat(client.getResource("head", JournalHead.class)).isNotNull();
            deployment.updateManifest(draft -> draft.revokedCertificates.add(serialNumber));

            assertThat(cluster.reloadManifestVersion(0))
                    .isEqualTo(deployment.loadManifest().getVersion());

            assertThatThrownBy(() -> client.getResource("head", JournalHead.class))
                    .isInstanceOf(RegistryUnavailableException.class);
        }
    }

    @Test
    @ExpectedFailure(
            bug = "r6-ledger-lead-05-client-cannot-reach-the-leader",
            message = "the read through the followers")
    void servesAClientThatReachesOnlyTheFollowers() {
        startAndFundVault();
        List<URI> followerUris = RegistryReplicas.listReplicas(cluster.deployment).stream()
                .skip(1)
                .map(RegistryReplicas.Replica::createUri)
                .toList();
        try (var client = new HttpRegistry(followerUris, RegistryTls.createClientContext(cluster.deployment))) {
            assertThat(catchThrowable(client.acceptUnconfirmedReads()::getStatus))
                    .as("the read through the followers")
                    .isNull();
        }
    }

    @Test
    void clientFindsTheNextLeaderAndAMinorityAnswersNothing() {
        startAndFundVault();
        checkTransfers();
        try (var operators = cluster.startOperators()) {
            operators.waitForConfirmation();
            RegistryStatus expected = cluster.client.getStatus();

            cluster.stopReplicas(0);
            cluster.waitUntil(
                    "a survivor leads",
                    () -> cluster.getStored(1).isLeader()
                            || cluster.getStored(2).isLeader());
            assertThat(cluster.client.getStatus()).isEqualTo(expected);

            cluster.stopReplicas(cluster.getStored(1).isLeader() ? 2 : 1);
            assertNoReadIsAnswered();
        }
    }

    /** Missing receipts alone refuse a default read, so only the unconfirmed one shows that the replicas refuse it. */
    private void assertNoReadIsAnswered() {
        assertThatThrownBy(cluster.client::getStatus).isInstanceOf(RegistryUnavailableException.class);
        try (HttpRegistry client = HttpRegistry.createClient(cluster.deployment).acceptUnconfirmedReads()) {
            assertThatThrownBy(client::getStatus).isInstanceOf(RegistryUnavailableException.class);
        }
    }

    /** Its manifest may lack the move of another replica, whose old host would give it a second majority. */
    @Test
    void replicaWithAnOldManifestDoesNotVoteUntilItHasTheCurrentOne() throws IOException {
        Path file = ManifestFile.getFile(cluster.deployment);
        String oldText = Files.readString(file);
        cluster.deployment.updateManifest(draft -> draft.suspendedNodes.add("gateway-0"));
        String currentText = Files.readString(file);
        startAndFundVault();
        cluster.stopReplicas(2);

        Files.writeString(file, oldText);
        cluster.launchReplica(2);
        LockSupport.parkNanos(2_000_000_000L);
        assertThat(cluster.getStored(2).isReady()).isFalse();

        Files.writeString(file, currentText);
        cluster.waitUntil("replicaId=2 is ready", cluster.getStored(2)::isReady);
        checkTransfers();
    }

    /** The tables of ten million deposits take most of a minute to build. */
    @Test
    void firstReplicaLeadsOnlyOnceItHasBuiltItsTables() {
        startAndFundVault();
        cluster.stopReplicas(0);
        cluster.waitUntil(
                "a survivor leads",
                () -> cluster.getStored(1).isLeader() || cluster.getStored(2).isLeader());

        cluster.launchReplica(0, stored -> stored.getReplication().joinReplicas(() -> {}));
        cluster.waitUntil("replicaId=0 votes", cluster.getStored(0).getReplication()::isReady);
        // 4 s exceed the time after which a leader hands over to a preferred replica.
        LockSupport.parkNanos(4_000_000_000L);

        assertThat(cluster.getStored(0).isLeader()).isFalse();
        cluster.getStored(0).catchUp();
        transferFunds(cluster.waitForLeader(0));
    }

    @Test
    void leaderThatNoOperatorReachesHandsOver() {
        startAndFundVault();
        cluster.issueCertificate("operator", new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0), List.of());

        try (var operator = new JsonHttpClient(
                RegistryReplicas.listReplicas(cluster.deployment).getLast().createUri(),
                RegistryTls.createClientContext(cluster.deployment, "operator"))) {
            cluster.waitUntil("the replica that the operator reaches leads", operator::isLeader);
        }

        checkTransfers();
    }

    @Test
    void leaderKeepsItsTermWhileAnOperatorAwaitsASlowResponse() {
        startAndFundVault();
        cluster.waitForLeader(0);
        var operator = new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0);
        var leader = cluster.getStored(0).getReplication();
        long expectedTerm = leader.getLeaderTerm();

        Object term = leader.serveOperator(operator, () -> {
            // 4 s exceed the contact timeout.
            for (int probeCount = 0; probeCount < 20; probeCount++) {
                cluster.getStored(1).getReplication().serveOperator(operator, () -> true);
                LockSupport.parkNanos(200_000_000);
            }
            return leader.getLeaderTerm();
        });

        assertThat(term).isEqualTo(expectedTerm);
    }

    @Test
    void appliesACommittedEntryOnceTheDisksOfAllReplicasAcceptIt() throws SQLException {
        startAndFundVault();
        checkTransfers();
        executeOnEveryJournal(
                "CREATE TRIGGER full_disk BEFORE INSERT ON entries BEGIN SELECT RAISE(FAIL, 'disk full'); END");
        assertThatThrownBy(() -> cluster.getStored(0).getRegistry().fundAccounts(createFunding(++requestId)))
                .isInstanceOf(RegistryUnavailableException.class);

        executeOnEveryJournal("DROP TRIGGER full_disk");
        cluster.waitUntil(
                "the first replica leads again",
                () -> cluster.getStored(0).isLeader() && cluster.getStored(0).isReady());

        checkTransfers();
    }

    private void executeOnEveryJournal(String sql) throws SQLException {
        for (int id = 0; id < 3; id++) {
            try (var connection = DriverManager.getConnection("jdbc:sqlite:" + cluster.getJournalFile(id));
                    var statement = connection.createStatement()) {
                statement.executeUpdate(sql);
            }
        }
    }

    @Test
    void emptyDiskFormsNoMajorityWithAReplicaThatIsBehind() {
        startAnEmptyReplicaAndOneThatIsBehind();
        try (var _ = cluster.startOperators()) {
            assertNoReadIsAnswered();
        }

        cluster.startReplicas(2);
        checkTransfers();
    }

    @Test
    void emptyDiskThatHasCopiedTheJournalElectsNoReplicaThatIsBehind() {
        startAnEmptyReplicaAndOneThatIsBehind();
        // It serves its journal, but takes no part in elections, as just after its start.
        cluster.launchReplica(2, _ -> {});
        cluster.waitUntil(
                "the empty replica has copied the journal",
                () -> cluster.getStored(1)
                        .getLocalJournal()
                        .getHead()
                        .equals(cluster.getStored(2).getLocalJournal().getHead()));
        cluster.stopReplicas(2);
        try (var _ = cluster.startOperators()) {
            assertNoReadIsAnswered();
        }

        cluster.startReplicas(2);
        checkTransfers();
    }

    @Test
    void replicasWithoutLogsNameTheOneThatIsBehindUntilItIsEmptied() {
        startTwoReplicasWithoutLogsAndOneThatIsBehind();

        assertThat(waitForAlarmsOfBothReplicasWithoutLogs())
                .hasSize(2)
                .allMatch(alarm ->
                        alarm.contains("no Raft log") && alarm.contains("stop registry, empty its data directory"));
        assertThat(cluster.getStored(0).listAlarms()).isEmpty();

        cluster.stopReplicas(0);
        cluster.wipeDisk(0);
        cluster.startReplicas(0);
        checkTransfers();
        assertThat(listAlarmsOfReplicasWithoutLogs()).noneMatch(alarm -> alarm.contains("no Raft log"));
    }

    @Test
    @ExpectedFailure(
            bug = "r6-registry-two-lost-logs-elect-no-leader",
            message = "the leaders among three running replicas")
    void electsALeaderAfterTwoReplicasHaveLostTheirLogs() {
        startTwoReplicasWithoutLogsAndOneThatIsBehind();

        var _ = waitForAlarmsOfBothReplicasWithoutLogs();

        assertThat(countLeaders())
                .as("the leaders among three running replicas")
                .isOne();
    }

    /** Also returns once a replica leads. */
    private List<String> waitForAlarmsOfBothReplicasWithoutLogs() {
        cluster.waitUntil(
                "a replica leads, or two have an alarm",
                () -> countLeaders() > 0 || listAlarmsOfReplicasWithoutLogs().size() == 2);
        return listAlarmsOfReplicasWithoutLogs();
    }

    private List<String> listAlarmsOfReplicasWithoutLogs() {
        return Stream.of(1, 2)
                .flatMap(id -> cluster.getStored(id).listAlarms().stream())
                .toList();
    }

    private long countLeaders() {
        return IntStream.range(0, 3)
                .filter(id -> cluster.getStored(id).isLeader())
                .count();
    }

    private void startTwoReplicasWithoutLogsAndOneThatIsBehind() {
        stopReplicasWithTheFirstBehind();
        deleteLog(1);
        deleteLog(2);

        IntStream.range(0, 3).forEach(cluster::launchReplica);
    }

    private void startAnEmptyReplicaAndOneThatIsBehind() {
        stopReplicasWithTheFirstBehind();
        cluster.wipeDisk(1);

        cluster.launchReplica(0);
        cluster.launchReplica(1);
    }

    private void stopReplicasWithTheFirstBehind() {
        startAndFundVault();
        cluster.stopReplicas(0);
        cluster.waitUntil(
                "a survivor leads",
                () -> cluster.getStored(1).isLeader() || cluster.getStored(2).isLeader());
        transferFunds(cluster.waitForLeader(cluster.getStored(1).isLeader() ? 1 : 2));
        cluster.stopReplicas(1, 2);
    }

    @Test
    void replacesAJournalThatEndsWithAnEntryThatTheOthersLost() throws IOException {
        startAndFundVault();
        checkTransfers();
        cluster.stopReplicas(2);
        try (var diverging =
                new SqliteRegistry(new FileJournal(cluster.getJournalFile(2), GENESIS.exchangeId()), GENESIS)) {
            diverging.catchUp();
            diverging.fundAccounts(createFunding(99));
        }
        transferFunds(cluster.waitForLeader(0));

        cluster.launchReplica(2);
        cluster.waitUntil("the replica exits", () -> cluster.fatalErrors.containsKey(2));
        assertThat(cluster.getDataDirectory(2).resolve("registry.db.diverged-1"))
                .exists();
        cluster.stopReplicas(2);
        cluster.startReplicas(2);

        checkTransfers();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void restoresACopyThatIsDeletedWhileRunning(int id) throws IOException {
        startAndFundVault();
        checkTransfers();

        Files.delete(cluster.getJournalFile(id));
        cluster.waitUntil("the journal is complete", () -> {
            try {
                return cluster.getStored(id)
                                        .getReplication()
                                        .getJournal()
                                        .getHead()
                                        .entryCount()
                                == cluster.getStored(2).getRegistry().getEntryCount()
                        && cluster.getStored(id).isReady();
            } catch (RegistryUnavailableException _) {
                return false;
            }
        });

        assertThat(cluster.fatalErrors).isEmpty();
        cluster.stopReplicas(0, 1, 2);
        cluster.wipeDisk(1 - id);
        cluster.wipeDisk(2);
        cluster.startReplicas(0, 1, 2);
        checkTransfers();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 5})
    void refusesToJoinJournalsWithDifferentHistories(int otherFundingCount) {
        for (int id = 0; id < 2; id++) {
            try (var registry =
                    new SqliteRegistry(new FileJournal(cluster.getJournalFile(id), GENESIS.exchangeId()), GENESIS)) {
                registry.catchUp();
                for (int count = 0; count < (id == 0 ? 4 : otherFundingCount); count++) {
                    registry.fundAccounts(createFunding(100L * id + count));
                }
            }
        }

        IntStream.range(0, 3).forEach(cluster::launchReplica);

        cluster.waitUntil("a replica exits", () -> !cluster.fatalErrors.isEmpty());
        assertThat(cluster.fatalErrors.values())
                .allMatch(error -> error.getMessage().contains("different histories"));
    }

    @Test
    void servesItsEntriesAndAdministrationOnlyToReplicas() {
        startAndFundVault();
        cluster.issueCertificate("operator", new PeerIdentity(PeerIdentity.Role.OPERATOR, 1, 0), List.of());
        cluster.issueCertificate("fourth", new PeerIdentity(PeerIdentity.Role.REGISTRY, 0, 3), List.of());
        Deployment deployment = cluster.deployment;

        for (SSLContext tls : List.of(
                RegistryTls.createClientContext(deployment),
                RegistryTls.createClientContext(deployment, "operator"),
                RegistryTls.createClientContext(deployment, "fourth"))) {
            try (var client = new JsonHttpClient(
                    RegistryReplicas.listReplicas(deployment).getFirst().createUri(), tls)) {
                assertThatThrownBy(() -> client.getResource("entries/0", Object.class))
                        .hasMessageContaining("UNAUTHORIZED");
                assertThatThrownBy(
                                () -> client.postResource("losses", new CreditedDeposits(2, 2_000_000), Object.class))
                        .hasMessageContaining("UNAUTHORIZED");
            }
        }
    }

    private void startAndFundVault() {
        cluster.startReplicas(0, 1, 2);
        RegistryFixture.fundVault(cluster.waitForLeader(0));
    }

    private void checkTransfers() {
        SqliteRegistry leader = cluster.waitForLeader(0);
        transferFunds(leader);
        for (int id = 1; id <= 2; id++) {
            SqliteRegistry follower = cluster.getStored(id).getRegistry();
            cluster.waitUntil("the follower has every entry", () -> follower.getEntryCount() == leader.getEntryCount());
            assertThat(follower.getStatus()).isEqualTo(leader.getStatus());
            assertThat(follower.findWithdrawalProof(ACCOUNT_ID)).isEqualTo(leader.findWithdrawalProof(ACCOUNT_ID));
        }
    }

    /** Checks that nothing is paid again, then makes a deposit, which must get a new number, and a payment. */
    private void transferFunds(Registry registry) {
        if (withdrawnTotal > 0) {
            assertThat(registry.claimWithdrawal(
                                    registry.findWithdrawalProof(ACCOUNT_ID).orElseThrow())
                            .paidAmount())
                    .isZero();
        }
        assertThat(registry.fundAccounts(createFunding(++requestId)).lastDepositNumber())
                .isEqualTo(requestId);
        withdrawnTotal += 100;
        assertThat(registry.claimWithdrawal(RegistryFixture.registerWithdrawal(registry, 1, requestId, withdrawnTotal)))
                .isEqualTo(new ClaimReceipt(100, new Wallet(ACCOUNT_ID, withdrawnTotal, withdrawnTotal)));
    }

    private static FundingRequest createFunding(long id) {
        return FundingRequest.createFaucetRequest(id, List.of(new Grant(1, 0, 1)));
    }

    @Test
    void followerTakesOverFromALeaderWhoseJournalStalls() {
        startAndFundVault();
        var _ = cluster.waitForLeader(0);
        long startNs = System.nanoTime();

        // Every call of the file's journal needs this monitor.
        synchronized (cluster.getStored(0).getLocalJournal()) {
            cluster.waitUntil(
                    "a follower leads",
                    () -> cluster.getStored(1).isLeader()
                            || cluster.getStored(2).isLeader());
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNs))
                .as("the time to a takeover, whose timeout is 3 s")
                .isLessThan(Duration.ofSeconds(19));
    }
}
