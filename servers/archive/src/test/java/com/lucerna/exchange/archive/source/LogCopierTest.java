package com.lucerna.exchange.archive.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.ArchiveSettings;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.archive.log.TestEntries;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.ArchiveConfig;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeConfig;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.protocol.Frame;
import com.lucerna.exchange.protocol.sbe.ExportRequestDecoder;
import com.lucerna.exchange.protocol.sbe.ExportedEntriesEncoder;
import com.lucerna.exchange.protocol.sbe.SourceStatusEncoder;
import com.lucerna.exchange.replication.link.DataFrameBuilder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.Link;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.LinkListener;
import com.lucerna.exchange.transport.Network;
import com.lucerna.exchange.transport.PeerIdentity;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clusters of three mock operators, of which operator 0 leads. Only {@link #exportingPort}, if set, answers export requests. */
class LogCopierTest {
    private static final long ARCHIVED_POSITION = 10;
    private static final long LAST_POSITION = 20;
    private static final int PEER_ARCHIVE_PORT = 900;

    @TempDir
    Path directory;

    private record Event(long dueMs, Runnable action) {}

    private final List<Event> events = new ArrayList<>();
    private final List<Integer> connectedPorts = new ArrayList<>();
    private long nowMs;
    private int exportingPort;
    private long replyDelayMs;
    private int unreachablePort;
    private boolean areOperatorsSilent;
    private long prunedPosition;
    private long forkPosition = Long.MAX_VALUE;
    /** How much later than the replaced entries the operators' entries from {@link #forkPosition} on are. */
    private long forkDelayMs;

    private long lastPosition = LAST_POSITION;
    private long confirmedPosition;
    private long checkpointPosition;
    private int exportedEntryCount;
    private long owedPosition;
    private long termStartTimeMs;
    private long termStartPosition;
    private long removedSnapshotPosition;
    private @Nullable PeerExporter peerArchive;

    /** The operator that has pruned nothing. */
    private int completePort;

    /** The operator that still has the replaced entries. */
    private int stalePort;

    /** How far the operators prune after each request. */
    private long pruningStep;

    @ParameterizedTest(name = "generation={0} operatorId={1} replyDelayMs={2}")
    @CsvSource({"2, 2, 0", "2, 0, 0", "1, 0, 0", "2, 1, 3000"})
    void findsTheOnlyOperatorThatExports(int generation, int operatorId, long delayMs) throws IOException {
        exportingPort = getPeerPort(generation, operatorId);
        replyDelayMs = delayMs;
        var log = new ArchivedLog(Files.createDirectory(directory.resolve("log")));
        try (var writer = new LogWriter(log, 1 << 20, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, ARCHIVED_POSITION);
            writer.startSync();
            LogCopier copier = createCopier(log, writer, 2);
            for (; nowMs < 60_000 && log.getLastPosition() < LAST_POSITION; nowMs += 10) {
                copier.doWork();
            }
        }
        assertThat(log.getLastPosition()).isEqualTo(LAST_POSITION);
    }

    @Test
    void reportsToTheSourceClusterAcrossAnAbandonedGeneration() throws IOException {
        var log = new ArchivedLog(Files.createDirectory(directory.resolve("log")));
        try (var writer = new LogWriter(log, 1 << 20, Runnable::run)) {
            var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
            LogEntry.putHeader(buffer, 0, EntryKind.BATCH, 3, 1, 1);
            writer.appendEntry(new LogEntry().wrap(buffer, 0, buffer.capacity()));
            writer.startSync();
            LogCopier copier = createCopier(log, writer, 3);
            for (; nowMs < 5_000; nowMs += 10) {
                copier.doWork();
            }
        }
        assertThat(connectedPorts).contains(getPeerPort(3, 0));
        assertThat(connectedPorts)
                .as("the ports of the operators that get reports")
                .contains(getPeerPort(1, 0));
    }

    /**
     * After {@code declare-lost} or a restore, the operators' logs start after a checkpoint, and one operator stays down.
     * Without a confirmed entry, the search for the last common one waits for that operator once, for 30 s.
     */
    @ParameterizedTest(name = "prunedPosition={0} forkPosition={1} confirmedPosition={2}")
    @CsvSource({"7, 8, 7, 5000", "4, 5, 4, 5000", "6, 8, 6, 5000", "10, 11, 10, 5000", "6, 8, 0, 35000"})
    void followsAPrunedLogWhileAnOperatorIsUnreachable(long pruned, long fork, long confirmed, long timeoutMs)
            throws IOException {
        prunedPosition = pruned;
        forkPosition = fork;
        confirmedPosition = confirmed;
        unreachablePort = getPeerPort(1, 0);
        var log = new ArchivedLog(Files.createDirectory(directory.resolve("log")));
        try (var writer = new LogWriter(log, 1 << 20, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, ARCHIVED_POSITION);
            writer.startSync();
            LogCopier copier = createCopier(log, writer, 1);

            for (; nowMs < timeoutMs && log.getLastPosition() < LAST_POSITION; nowMs += 10) {
                copier.doWork();
            }
            writer.startSync();
        }

        assertThat(TestEntries.readHistoryNumbers(log)).isEqualTo(listCurrentHistoryNumbers());
    }

    /** On a slow link, each probe waits behind the entries that the previous one did not use. */
    @Test
    void transfersOneEntryForEachProbeAfterAHole() throws IOException {
        prunedPosition = 11;
        confirmedPosition = ARCHIVED_POSITION;
        checkpointPosition = 18;
        var log = new ArchivedLog(Files.createDirectory(directory.resolve("log")));
        try (var writer = new LogWriter(log, 1 << 20, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, ARCHIVED_POSITION);
            writer.startSync();
            LogCopier copier = createCopier(log, writer, 1);
            for (; nowMs < 60_000 && log.getSearchedPosition() < LAST_POSITION; nowMs += 10) {
                copier.doWork();
            }
            writer.startSync();
        }

        assertThat(TestEntries.readHistoryNumbers(log))
                .hasSize((int) LAST_POSITION)
                .containsOnlyOnce(0L);
        int maxProbeCount = 4;
        assertThat((long) exportedEntryCount).isLessThanOrEqualTo(LAST_POSITION - prunedPosition + maxProbeCount);
    }

    /** The operators have pruned through position 105, and the latest checkpoint is at position 115. */
    @ParameterizedTest(name = "owedPosition={0}")
    @ValueSource(longs = {0, 101, 103, 106, 108, 119})
    void skipsOnlyTheEntriesThatNoOperatorHolds(long firstOwedPosition) throws IOException {
        owedPosition = firstOwedPosition;
        try (var archive = new LaggingArchive(100, 105, 115, 120)) {
            assertThat(archive.runForMs(5_000)).containsExactly(101L, 102L, 103L, 104L, 105L);
        }
    }

    /** Each reply comes 1,000 positions of pruning later, so no bisection ends at a position that is still held. */
    @Test
    void followsTheLogIfPruningOutrunsTheSearch() throws IOException {
        try (var archive = new LaggingArchive(100, 1_000, 100_000, 101_000)) {
            pruningStep = 1_000;

            assertThat(archive.runForMs(5_000)).isNotEmpty().allMatch(position -> position <= checkpointPosition);
            assertThat(archive.log.getSearchedPosition()).isEqualTo(lastPosition);
        }
    }

    @ParameterizedTest(name = "owedPosition={0}")
    @ValueSource(longs = {0, 11, 15})
    void fillsAHoleFromAnOperatorThatReturns(long firstOwedPosition) throws IOException {
        owedPosition = firstOwedPosition;
        completePort = getPeerPort(1, 0);
        unreachablePort = completePort;
        try (var archive = new LaggingArchive(12)) {
            assertThat(archive.runForMs(40_000)).containsExactly(11L, 12L);
            connectedPorts.clear();
            archive.runForMs(20_000);
            assertThat(connectedPorts).as("the operators that are asked again").doesNotContain(getPeerPort(1, 1));

            unreachablePort = 0;
            assertThat(archive.runForMs(15_000)).isEmpty();
            assertThat(archive.log.findTruncatedPosition())
                    .as("the position from which the index is outdated")
                    .hasValue(11);
        }
    }

    @Test
    void fillsAHoleWithTheComparedEntriesOfAnotherArchive() throws IOException {
        var peerLog = new ArchivedLog(Files.createDirectory(directory.resolve("peer")));
        var comparedPosition = new AtomicLong();
        peerArchive = new PeerExporter(
                peerLog, comparedPosition::get, (_, _) -> {}, createProxy(LinkListener.class, (_, _, _) -> null));
        try (var archive = new LaggingArchive(18);
                var peerWriter = new LogWriter(peerLog, 1 << 20, Runnable::run)) {
            TestEntries.appendEntries(peerWriter, 1, 11);
            TestEntries.appendEntries(peerWriter, 13, 14);
            TestEntries.appendEntries(peerWriter, 17, 20);
            assertThat(archive.runForMs(20_000)).hasSize(8);

            comparedPosition.set(LAST_POSITION);
            assertThat(archive.runForMs(20_000)).containsExactly(12L, 15L, 16L);
        }
    }

    /** The hole is from position 11 to 18. */
    @ParameterizedTest(name = "forkPosition={0} peerPosition={1}")
    @CsvSource({"13, 20", "8, 15"})
    void copiesNoReplacedEntryFromAnotherArchive(long fork, long peerPosition) throws IOException {
        forkPosition = fork;
        forkDelayMs = 100;
        startPeerArchive(peerPosition, position -> TestEntries.createEntry(position, 1));
        writeLog("log", ARCHIVED_POSITION, this::createCurrentEntry);

        try (var archive = new LaggingArchive(18)) {
            assertThat(archive.runForMs(20_000)).hasSize(8);
        }
    }

    @Test
    void copiesNoReplacedEntryFromAnOperator() throws IOException {
        forkPosition = 13;
        forkDelayMs = 100;
        stalePort = getPeerPort(1, 1);
        completePort = stalePort;
        unreachablePort = stalePort;
        try (var archive = new LaggingArchive(18)) {
            assertThat(archive.runForMs(40_000)).hasSize(8);

            unreachablePort = 0;
            assertThat(archive.runForMs(20_000)).hasSize(8);
        }
    }

    /** The operators have pruned every entry that would show the fork. */
    @Test
    void replacesItsAbandonedEntriesBeforeAHole() throws IOException {
        forkPosition = 8;
        forkDelayMs = 100;
        startPeerArchive(LAST_POSITION, this::createCurrentEntry);
        try (var archive = new LaggingArchive(18)) {
            confirmedPosition = 4;

            assertThat(archive.runForMs(20_000)).isEmpty();
            assertThat(TestEntries.readHistoryNumbers(new ArchivedLog(archive.log.getDirectory())))
                    .isEqualTo(listCurrentHistoryNumbers());
            assertThat(archive.log.findTruncatedPosition().orElseThrow()).isLessThanOrEqualTo(forkPosition);
        }
    }

    /** No server holds an entry to compare, and the operators' last term starts at position 8. */
    @ParameterizedTest(name = "isReplaced={0}")
    @CsvSource({"true, 5", "false, 11"})
    void dropsExactlyTheEntriesThatAreOlderThanTheirTerm(boolean isReplaced, long firstMissingPosition)
            throws IOException {
        forkPosition = isReplaced ? 8 : Long.MAX_VALUE;
        forkDelayMs = 100;
        termStartTimeMs = createCurrentEntry(8).getTimeMs();
        try (var archive = new LaggingArchive(18)) {
            confirmedPosition = 4;

            assertThat(archive.runForMs(20_000))
                    .isEqualTo(LongStream.rangeClosed(firstMissingPosition, 18)
                            .boxed()
                            .toList());
        }
    }

    /** The same, but the new term's first entry is older than the last one that it replaced. */
    @ParameterizedTest(name = "isReplaced={0}")
    @CsvSource({"true, 5", "false, 11"})
    void dropsReplacedEntriesAlsoIfTheLeadersClockWasBehind(boolean isReplaced, long firstMissingPosition)
            throws IOException {
        forkPosition = isReplaced ? 8 : Long.MAX_VALUE;
        forkDelayMs = -1;
        termStartPosition = 8;
        termStartTimeMs = createCurrentEntry(termStartPosition).getTimeMs();
        try (var archive = new LaggingArchive(18)) {
            confirmedPosition = 4;

            assertThat(archive.runForMs(20_000))
                    .startsWith(firstMissingPosition)
                    .endsWith(18L);
        }
    }

    /** The operators' log ends before the archive's, and their next entry has an earlier time than its last. */
    @Test
    void servesNoReplacedEntryBeforeItHasComparedThem() throws IOException {
        forkPosition = 8;
        try (var archive = new LaggingArchive(ARCHIVED_POSITION, 0, 0, 8)) {
            assertThat(archive.copier.isLogCompared()).isFalse();
            archive.runForMs(5_000);
            assertThat(archive.copier.isLogCompared()).isFalse();

            lastPosition = LAST_POSITION;
            archive.runForMs(5_000);
            assertThat(TestEntries.readHistoryNumbers(archive.log)).isEqualTo(listCurrentHistoryNumbers());
            assertThat(archive.copier.isLogCompared()).isTrue();
        }
    }

    @Test
    void comparisonEndsWithTheLinksToTheOperators() throws IOException {
        try (var archive = new LaggingArchive(0)) {
            archive.runForMs(2_000);
            assertThat(archive.copier.isLogCompared()).isTrue();

            areOperatorsSilent = true;
            archive.runForMs(10_000);
            assertThat(archive.copier.isLogCompared()).isFalse();
        }
    }

    /** The archive that had position 107 is down, so the checkpoint of position 103 stays the latest. */
    @Test
    void resumesAtTheOwedPositionIfTheLatestCheckpointIsPruned() throws IOException {
        owedPosition = 108;
        try (var archive = new LaggingArchive(100, 105, 103, 120)) {
            assertThat(archive.runForMs(5_000)).containsExactly(101L, 102L, 103L, 104L, 105L);
        }
    }

    private void startPeerArchive(long peerPosition, LongFunction<LogEntry> entryFactory) throws IOException {
        peerArchive = new PeerExporter(
                writeLog("peer", peerPosition, entryFactory),
                () -> peerPosition,
                (_, _) -> {},
                createProxy(LinkListener.class, (_, _, _) -> null));
    }

    private ArchivedLog writeLog(String directoryName, long entryCount, LongFunction<LogEntry> entryFactory)
            throws IOException {
        var log = new ArchivedLog(Files.createDirectory(directory.resolve(directoryName)));
        try (var writer = new LogWriter(log, 1 << 20, Runnable::run)) {
            for (long position = 1; position <= entryCount; position++) {
                writer.appendEntry(entryFactory.apply(position));
            }
            writer.startSync();
        }
        return log;
    }

    @ParameterizedTest(name = "prunedPosition={0}")
    @CsvSource({"0, 0", "60, 7"})
    void copiesADamagedBlockAgainOrKeepsTheBlocksAfterIt(long pruned, int missingCount) throws IOException {
        Path logDirectory = Files.createDirectory(directory.resolve("log"));
        try (var writer = new LogWriter(new ArchivedLog(logDirectory), Long.MAX_VALUE, Runnable::run)) {
            TestEntries.appendEntries(writer, 1, 98);
            writer.startSync();
        }
        byte[] content = Files.readAllBytes(logDirectory.resolve("open.log"));
        content[content.length / 3] ^= 1;
        Files.write(logDirectory.resolve("open.log"), content);
        // A start that ends before it has reached an operator.
        new LogWriter(new ArchivedLog(logDirectory), Long.MAX_VALUE, Runnable::run).close();

        try (var archive = new LaggingArchive(98, pruned, 115, 120)) {
            assertThat(archive.runForMs(5_000)).hasSize(missingCount);
        }
        assertThat(removedSnapshotPosition).isZero();
    }

    /** An archive that has not copied the operators' latest entries. */
    private final class LaggingArchive implements AutoCloseable {
        final ArchivedLog log;
        final LogWriter writer;
        final LogCopier copier;

        LaggingArchive(long pruned) throws IOException {
            this(ARCHIVED_POSITION, pruned, 18, LAST_POSITION);
        }

        LaggingArchive(long archived, long pruned, long checkpoint, long last) throws IOException {
            prunedPosition = pruned;
            confirmedPosition = archived;
            checkpointPosition = checkpoint;
            lastPosition = last;
            log = new ArchivedLog(Files.createDirectories(directory.resolve("log")));
            writer = new LogWriter(log, 1 << 20, Runnable::run);
            TestEntries.appendEntries(writer, log.getLastPosition() + 1, archived);
            copier = createCopier(log, writer, 1);
        }

        /** Returns the positions that the files then lack. */
        List<Long> runForMs(long durationMs) throws IOException {
            for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 10) {
                copier.doWork();
            }
            List<Long> numbers = TestEntries.readHistoryNumbers(new ArchivedLog(log.getDirectory()));
            return LongStream.rangeClosed(1, lastPosition)
                    .filter(position -> position > numbers.size() || numbers.get((int) position - 1) == 0)
                    .boxed()
                    .toList();
        }

        @Override
        public void close() throws IOException {
            writer.close();
        }
    }

    private long getHistoryNumber(long position) {
        return position < forkPosition ? 1 : 2;
    }

    private List<Long> listCurrentHistoryNumbers() {
        return LongStream.rangeClosed(1, lastPosition)
                .mapToObj(this::getHistoryNumber)
                .toList();
    }

    private LogEntry createCurrentEntry(long position) {
        return TestEntries.createEntry(
                position, getHistoryNumber(position), position < forkPosition ? position : position + forkDelayMs);
    }

    private LogCopier createCopier(ArchivedLog log, LogWriter writer, int generationCount) {
        return new LogCopier(
                log,
                writer,
                position -> removedSnapshotPosition = position,
                createClusterFinder(generationCount),
                new MockNetwork(),
                () -> TimeUnit.MILLISECONDS.toNanos(nowMs),
                ArchiveSettings.DEFAULTS,
                () -> 0,
                () -> {},
                createProxy(HistoryCheck.class, (_, method, arguments) -> switch (method.getName()) {
                    case "isReplaced" -> false;
                    case "pollConfirmedPosition" ->
                        OptionalLong.of(confirmedPosition <= (long) arguments[0] ? confirmedPosition : 0);
                    default -> null;
                }));
    }

    private static int getPeerPort(int generation, int operatorId) {
        return 100 * generation + operatorId;
    }

    /** Every later generation takes over from generation 1. */
    private ClusterFinder createClusterFinder(int generationCount) {
        String key = "00".repeat(32);
        var deployment = new Deployment(
                directory,
                new ExchangeConfig(
                        1,
                        "test",
                        key,
                        60_000,
                        new ExchangeConfig.RegistryConfig("127.0.0.1", 1, 2, false),
                        List.of(new ExchangeConfig.GatewayConfig("127.0.0.1", 3, 4, 5, 1))));
        for (int generation : IntStream.rangeClosed(1, generationCount).toArray()) {
            List<ClusterConfig.OperatorConfig> operators = IntStream.range(0, 3)
                    .mapToObj(id -> new ClusterConfig.OperatorConfig(
                            "127.0.0.1", getPeerPort(generation, id), 6, 7, 8, 9, ("0" + id).repeat(32)))
                    .toList();
            deployment.saveCluster(new ClusterConfig(1, generation, generation == 1 ? 0 : 1, 1, 100, operators));
        }
        TomlFiles.write(directory.resolve("archive-1.toml"), new ArchiveConfig(1, "127.0.0.1", PEER_ARCHIVE_PORT, 10));
        var finder = new ClusterFinder(
                deployment, createProxy(Registry.class, (_, method, _) -> answerRegistryCall(method.getName())), 0);
        finder.refreshClusters();
        return finder;
    }

    private Object answerRegistryCall(String methodName) {
        if (checkpointPosition == 0) {
            throw new RegistryUnavailableException("the test has no registry");
        }
        var digest = new Digest(new byte[Digest.LENGTH_BYTES]);
        var checkpoint = new Checkpoint("test", 1, 1, checkpointPosition, 2, digest, digest, digest, 0, 0);
        return switch (methodName) {
            case "getClusters" -> new ClusterHistory(List.of());
            case "findLatestCheckpoint" -> Optional.of(new CheckpointCertificate(checkpoint, List.of()));
            default -> List.of();
        };
    }

    private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private final class MockNetwork implements Network {
        @Override
        public void listen(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            throw new UnsupportedOperationException("an archive does not listen on this network");
        }

        @Override
        public Link connect(InetSocketAddress address, LinkKind kind, LinkListener listener) {
            connectedPorts.add(address.getPort());
            if (address.getPort() == PEER_ARCHIVE_PORT) {
                return connectPeerArchive(listener);
            }
            var operator = new MockOperator(address.getPort(), listener);
            events.add(new Event(nowMs, () -> {
                listener.onOpen(operator.archiveEnd);
                operator.sendStatus();
            }));
            return operator.archiveEnd;
        }

        @Override
        public int poll() {
            List<Event> dueEvents =
                    events.stream().filter(event -> event.dueMs() <= nowMs).toList();
            events.removeAll(dueEvents);
            dueEvents.forEach(event -> event.action().run());
            return dueEvents.size();
        }

        @Override
        public void close() {}
    }

    private Link connectPeerArchive(LinkListener client) {
        LinkListener[] listeners = {client, peerArchive};
        Link[] ends = new Link[2];
        Object[] attachments = new Object[2];
        Arrays.setAll(
                ends,
                side -> createProxy(Link.class, (_, method, arguments) -> switch (method.getName()) {
                    case "getPeer" -> new PeerIdentity(PeerIdentity.Role.ARCHIVE, 0, 1 - side);
                    case "getQueuedBytes" -> 0L;
                    case "getAttachment" -> attachments[side];
                    case "setAttachment" -> {
                        attachments[side] = arguments[0];
                        yield null;
                    }
                    case "send" -> {
                        DirectBuffer frame = MockOperator.copyFrame(arguments);
                        yield events.add(new Event(
                                nowMs, () -> listeners[1 - side].onFrame(ends[1 - side], frame, 0, frame.capacity())));
                    }
                    default -> null;
                }));
        events.add(new Event(nowMs, () -> {
            if (listeners[1] == null) {
                client.onClose(ends[0], "refused");
            } else {
                listeners[1].onOpen(ends[1]);
                client.onOpen(ends[0]);
            }
        }));
        return ends[0];
    }

    private final class MockOperator {
        final int port;
        final Link archiveEnd;
        final Link operatorEnd;
        long streamId;
        long byteLimit;

        MockOperator(int port, LinkListener listener) {
            this.port = port;
            archiveEnd = createProxy(Link.class, (proxy, method, arguments) -> switch (method.getName()) {
                case "getPeer" -> new PeerIdentity(PeerIdentity.Role.OPERATOR, port / 100, port % 100);
                case "equals" -> System.identityHashCode(proxy) == System.identityHashCode(arguments[0]);
                case "send" -> scheduleReply(copyFrame(arguments));
                case "close" -> {
                    if (areOperatorsSilent) {
                        events.add(new Event(nowMs, () -> listener.onClose((Link) proxy, "closed")));
                    }
                    yield null;
                }
                default -> null;
            });
            operatorEnd = createProxy(Link.class, (_, method, arguments) -> {
                if (method.getName().equals("send")) {
                    DirectBuffer frame = copyFrame(arguments);
                    listener.onFrame(archiveEnd, frame, 0, frame.capacity());
                }
                return null;
            });
        }

        private static DirectBuffer copyFrame(Object[] arguments) {
            byte[] bytes = new byte[(int) arguments[2]];
            ((DirectBuffer) arguments[0]).getBytes((int) arguments[1], bytes);
            return new UnsafeBuffer(bytes);
        }

        private LogEntry createEntry(long position) {
            return port == stalePort ? TestEntries.createEntry(position, 1) : createCurrentEntry(position);
        }

        void sendStatus() {
            if (port == unreachablePort || areOperatorsSilent) {
                return;
            }
            long position = port / 100 == 1 && exportingPort / 100 == 2 ? ARCHIVED_POSITION + 1 : lastPosition;
            var writer = new FrameWriter();
            writer.send(
                    operatorEnd,
                    writer.begin(new SourceStatusEncoder())
                            .verifiedPosition(position)
                            .verifiedTimeMs(createEntry(position).getTimeMs())
                            .archiveCoveredPosition(owedPosition)
                            .isLeader(FrameWriter.toFlag(port % 100 == 0)));
            events.add(new Event(nowMs + 100, this::sendStatus));
        }

        private boolean scheduleReply(DirectBuffer buffer) {
            Frame frame = new Frame().wrap(buffer, 0, buffer.capacity());
            if ((exportingPort != 0 && port != exportingPort)
                    || frame.getTemplateId() != ExportRequestDecoder.TEMPLATE_ID) {
                return false;
            }
            ExportRequestDecoder request = frame.decode(new ExportRequestDecoder());
            boolean isRepeated = request.streamId() == streamId && request.byteLimit() == byteLimit;
            streamId = request.streamId();
            byteLimit = request.byteLimit();
            return request.fromPosition() > 0
                    && !isRepeated
                    && events.add(new Event(nowMs + replyDelayMs, () -> sendEntries(request)));
        }

        private void sendEntries(ExportRequestDecoder request) {
            var frame = new DataFrameBuilder<>(new ExportedEntriesEncoder());
            boolean isPruned = request.fromPosition() <= prunedPosition && port != completePort;
            prunedPosition = Math.max(prunedPosition, Math.min(prunedPosition + pruningStep, checkpointPosition));
            frame.getEncoder()
                    .streamId(request.streamId())
                    .isPruned(FrameWriter.toFlag(isPruned))
                    .termStartPosition(termStartPosition)
                    .minTimeMs(termStartTimeMs);
            long sentBytes = 0;
            for (long position = request.fromPosition();
                    !isPruned && position <= lastPosition && sentBytes < request.byteLimit();
                    position++) {
                LogEntry entry = createEntry(position);
                sentBytes += entry.getLength();
                exportedEntryCount++;
                frame.appendInt(entry.getLength());
                frame.appendBytes(entry.getBuffer(), entry.getOffset(), entry.getLength());
            }
            frame.sendFrame(operatorEnd);
        }
    }
}
