package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.history.HistoryIndexer;
import com.lucerna.exchange.archive.history.HistoryReader;
import com.lucerna.exchange.archive.index.IndexCheckpoints;
import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.HoleWriter;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.archive.replay.StartState;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyDecoder;
import com.lucerna.exchange.protocol.sbe.PriceEventDecoder;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.reference.model.ReferenceEngine;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A random history that is executed once, and then archived and indexed in any order that a test chooses. */
final class ArchivedHistory implements AutoCloseable {
    private final List<LogEntry> entries = new ArrayList<>();
    final List<Long> statePositions = new ArrayList<>();
    private final Map<Integer, List<AccountEvent>> eventsByAccount = new TreeMap<>();
    private final List<Map<Integer, Long>> openOrderCounts = new ArrayList<>();
    private final ReferenceEngine reference = new ReferenceEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER);
    final NavigableMap<Long, List<byte[]>> fillsByPosition = new TreeMap<>();

    final List<PriceSample> priceSamples = new ArrayList<>();

    record PriceSample(int marketId, long timeMs, long markTicks, long indexTicks, long openInterestLots) {}

    private final Map<Integer, Map<Integer, Long>> positionLotsByMarket = new TreeMap<>();
    private final int genesisRulesVersion;
    private final ArchivedLog log;
    final LogWriter writer;
    final IndexStore store;
    HistoryIndexer indexer;
    private long timeNs;
    long expiryTimeMs;
    boolean isAlarmExpected;
    int failingWriteCount;

    ArchivedHistory(Path directory, long seed, int batchCount) throws IOException {
        this(directory, seed, batchCount, RulesVersion.CURRENT);
    }

    /** {@code releaseRulesVersion} only selects the index checkpoints. */
    ArchivedHistory(Path directory, long seed, int batchCount, int releaseRulesVersion) throws IOException {
        this(
                directory,
                "log-" + seed,
                RulesVersion.CURRENT,
                releaseRulesVersion,
                recorder -> new RandomHistory(seed, recorder, new HashSet<>()).runBatches(batchCount));
    }

    /** Records the inputs of {@code script} in place of random ones. The archive replays them under {@code genesisRulesVersion}. */
    ArchivedHistory(Path directory, int genesisRulesVersion, Consumer<ExchangeDriver> script) throws IOException {
        this(
                directory,
                "log",
                genesisRulesVersion,
                RulesVersion.CURRENT,
                recorder -> script.accept(new ExchangeDriver(recorder)));
    }

    private ArchivedHistory(
            Path directory,
            String logName,
            int genesisRulesVersion,
            int releaseRulesVersion,
            Consumer<BatchExecutor> inputSource)
            throws IOException {
        this.genesisRulesVersion = genesisRulesVersion;
        var recorder = (BatchExecutor) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BatchExecutor.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "executeBatch" -> recordBatch((long) arguments[1], (byte[]) arguments[2]);
                    case "setRulesVersion" -> null;
                    default -> method.invoke(reference, arguments);
                });
        inputSource.accept(recorder);
        log = new ArchivedLog(Files.createDirectories(directory.resolve(logName)));
        writer = new LogWriter(log, 20_000, Runnable::run);
        store = new IndexStore(
                directory.resolve("index"),
                new IndexCheckpoints(directory.resolve("checkpoints"), releaseRulesVersion),
                0);
        indexer = createIndexer();
    }

    private byte[] recordBatch(long timeMs, byte[] inputs) {
        long position = entries.size() + 1L;
        long logTimeMs =
                entries.isEmpty() ? timeMs : Math.max(timeMs, entries.getLast().getTimeMs());
        recordEntry(EntryKind.BATCH, 1, logTimeMs, inputs);
        var outputs = new UnsafeBuffer(reference.executeBatch(position, logTimeMs, inputs));
        for (int offset = 0; offset < outputs.capacity(); offset += OutputRecord.getRecordLength(outputs, offset)) {
            if (OutputRecord.getTemplateId(outputs, offset) == FillEventDecoder.TEMPLATE_ID) {
                int messageOffset = offset + OutputRecord.HEADER_BYTES;
                fillsByPosition
                        .computeIfAbsent(position, _ -> new ArrayList<>())
                        .add(Arrays.copyOfRange(
                                outputs.byteArray(),
                                messageOffset,
                                messageOffset + OutputRecord.getMessageLength(outputs, offset)));
            }
            recordPriceSample(outputs, offset, logTimeMs);
            if (OutputRecord.getRoute(outputs, offset) == OutputRecord.ROUTE_ACCOUNT) {
                getEvents(OutputRecord.getKey(outputs, offset))
                        .add(AccountEvent.decodeEvent(outputs, offset + OutputRecord.HEADER_BYTES));
            }
        }
        openOrderCounts.add(eventsByAccount.keySet().stream()
                .collect(Collectors.toMap(accountId -> accountId, accountId ->
                        (long) readAccount(accountId).openOrderCount())));
        return outputs.byteArray();
    }

    private void recordPriceSample(UnsafeBuffer outputs, int recordOffset, long timeMs) {
        int offset = recordOffset + OutputRecord.HEADER_BYTES;
        int templateId = OutputRecord.getTemplateId(outputs, recordOffset);
        if (templateId == FillEventDecoder.TEMPLATE_ID) {
            FillEventDecoder fill = Messages.wrapDecoder(new FillEventDecoder(), outputs, offset);
            positionLotsByMarket
                    .computeIfAbsent(fill.marketId(), _ -> new TreeMap<>())
                    .put(fill.accountId(), fill.positionLots());
        } else if (templateId == PriceEventDecoder.TEMPLATE_ID) {
            PriceEventDecoder prices = Messages.wrapDecoder(new PriceEventDecoder(), outputs, offset);
            if (prices.indexPriceTicks() != 0) {
                long shortLots = positionLotsByMarket.getOrDefault(prices.marketId(), Map.of()).values().stream()
                        .mapToLong(lots -> Math.max(0, -lots))
                        .sum();
                priceSamples.add(new PriceSample(
                        prices.marketId(), timeMs, prices.markPriceTicks(), prices.indexPriceTicks(), shortLots));
            }
        }
    }

    /** Ends the history with a handoff to generation 2, and an empty batch under {@code rulesVersion}. */
    void recordHandoff(int rulesVersion) {
        var plan = new UnsafeBuffer(new byte[HandoffPlan.ENCODED_BYTES]);
        new HandoffPlan(1, 2, 2, rulesVersion, HandoffPlan.NONE.membershipDigest()).encode(plan, 0);
        var announcementId = new UnsafeBuffer(new byte[Long.BYTES]);
        announcementId.putLong(0, 1, ByteOrder.LITTLE_ENDIAN);
        long timeMs = entries.getLast().getTimeMs();
        recordEntry(EntryKind.ANNOUNCE, 1, timeMs, plan.byteArray());
        recordEntry(EntryKind.SEAL, 1, timeMs, announcementId.byteArray());
        recordEntry(EntryKind.COMMIT, 1, timeMs, announcementId.byteArray());
        recordEntry(EntryKind.BATCH, 2, timeMs, new byte[0]);
    }

    private void recordEntry(EntryKind kind, int generation, long timeMs, byte[] payload) {
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES + payload.length]);
        LogEntry.putHeader(buffer, 0, kind, generation, entries.size() + 1L, timeMs);
        buffer.putBytes(LogEntry.HEADER_BYTES, payload);
        entries.add(new LogEntry().wrap(buffer, 0, buffer.capacity()));
    }

    int getEntryCount() {
        return entries.size();
    }

    long getTimeMs(int position) {
        return getEntry(position).getTimeMs();
    }

    LogEntry getEntry(int position) {
        return entries.get(position - 1);
    }

    /** Returns the accounts with events, and the two system accounts. */
    Set<Integer> listAccountIds() {
        Set<Integer> accountIds = new TreeSet<>(eventsByAccount.keySet());
        accountIds.addAll(List.of(Limits.INSURANCE_ACCOUNT_ID, Limits.FEE_ACCOUNT_ID));
        return accountIds;
    }

    /** Returns the events that the reference engine emitted. */
    List<AccountEvent> getEvents(int accountId) {
        return eventsByAccount.computeIfAbsent(accountId, _ -> new ArrayList<>());
    }

    long getCash(int accountId) {
        return readAccount(accountId).cash();
    }

    /** Returns the reference engine's counts after the entry at {@code position}, by account. */
    Map<Integer, Long> getOpenOrderCounts(int position) {
        return openOrderCounts.get(position - 1);
    }

    private AccountReplyDecoder readAccount(int accountId) {
        return reference.answerQuery(accountId, Queries.ACCOUNT).decodeAs(AccountReplyDecoder.class);
    }

    /** Adds a state at {@code afterPosition} and the entries up to {@code lastPosition}, and indexes them. */
    void archiveEntries(int afterPosition, int lastPosition) throws IOException {
        statePositions.add((long) afterPosition);
        appendEntries(afterPosition, lastPosition);
    }

    /** Like {@link #archiveEntries}, without a state. */
    void appendEntries(int afterPosition, int lastPosition) throws IOException {
        for (LogEntry entry : entries.subList(afterPosition, lastPosition)) {
            writer.appendEntry(entry);
            timeNs += 20_000_000;
            indexer.doWork();
        }
        waitUntilIndexed();
    }

    /** Inserts the missing entries after {@code afterPosition} through {@code lastPosition}, and indexes them. */
    void fillHole(int afterPosition, int lastPosition) throws IOException {
        insertEntries(afterPosition, lastPosition);
        indexer.doWork();
        waitUntilIndexed();
    }

    /** Like {@link #fillHole}, without running the indexer. */
    void insertEntries(int afterPosition, int lastPosition) throws IOException {
        var holeWriter = new HoleWriter(log);
        for (LogEntry entry : entries.subList(afterPosition, lastPosition)) {
            holeWriter.appendEntry(entry);
        }
        holeWriter.commitEntries();
        log.setSearchedPosition(log.getLastPosition());
    }

    /** Lets the indexer repeat a failed attempt at once. */
    void skipRetryDelay() {
        timeNs += TimeUnit.MINUTES.toNanos(1);
    }

    void restartIndexer() {
        indexer.onClose();
        indexer = createIndexer();
        waitUntilIndexed();
    }

    private void waitUntilIndexed() {
        indexer.requestPosition(log.getLastPosition());
        for (int cycleCount = 0; indexer.getIndexedState().position() < log.getLastPosition(); cycleCount++) {
            assertThat(indexer.findAlarm().filter(_ -> !isAlarmExpected)).isEmpty();
            assertThat(cycleCount).isLessThan(100);
            indexer.doWork();
        }
    }

    HistoryIndexer createIndexer() {
        return new HistoryIndexer(
                log,
                () -> statePositions.stream()
                        .map(position -> new StartState(0, position, 0, () -> Optional.of(createState(position))))
                        .toList(),
                store,
                () -> expiryTimeMs,
                Runnable::run,
                this::executeWrite,
                () -> timeNs);
    }

    private void executeWrite(Runnable task) {
        if (failingWriteCount > 0) {
            failingWriteCount--;
            throw new IllegalStateException("the test fails this write");
        }
        task.run();
    }

    private RestoredEpoch createState(long position) {
        var machine = new StateMachine(
                ClusterState.createGenesis(1, genesisRulesVersion),
                Engines.createEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER, genesisRulesVersion));
        var chain = new OutputChain(new byte[OutputChain.HASH_BYTES]);
        for (LogEntry entry : entries.subList(0, (int) position)) {
            var outputs = new OutputBuffer(0);
            machine.applyEntry(entry, outputs);
            chain.appendOutputs(entry.getPosition(), entry.getTimeMs(), outputs.getArray(), 0, outputs.getLength());
        }
        return new RestoredEpoch(
                new LogAddress(1, 0, 0), new ClusterChunk(machine.getState(), chain.copyHash()), machine.getEngine());
    }

    <T> HistoryPage<T> readPage(int accountId, HistoryQuery<T> query) {
        return readPage(accountId, query, HistoryReader.MAX_SCANNED_ROWS);
    }

    <T> HistoryPage<T> readPage(int accountId, HistoryQuery<T> query, int scanLimit) {
        HistoryQueryDecoder decoder =
                Messages.wrapDecoder(new HistoryQueryDecoder(), new UnsafeBuffer(query.encodeMessage()), 0);
        DirectBuffer reply = HistoryReader.executeQuery(store, decoder, accountId, expiryTimeMs, scanLimit);
        assertThat(Messages.getTemplateId(reply, 0)).isEqualTo(HistoryReplyDecoder.TEMPLATE_ID);
        return query.decodePage(reply, 0);
    }

    /** Reads pages of three rows, so that cursors fall everywhere. */
    <T> List<T> readRows(int accountId, HistoryQuery<T> firstQuery) {
        List<T> rows = new ArrayList<>();
        for (HistoryQuery<T> query = firstQuery.withPageSize(3); query != null; ) {
            HistoryPage<T> page = readPage(accountId, query);
            rows.addAll(page.rows());
            query = page.nextQuery();
        }
        return rows;
    }

    /** Checks that both directions give the same rows. */
    <T> List<T> readBothWays(int accountId, HistoryQuery<T> query) {
        List<T> rows = readRows(accountId, query);
        assertThat(readRows(accountId, query.withNewestFirst())).isEqualTo(rows.reversed());
        return rows;
    }

    @Override
    public void close() throws IOException {
        indexer.onClose();
        store.close();
        writer.close();
    }
}
