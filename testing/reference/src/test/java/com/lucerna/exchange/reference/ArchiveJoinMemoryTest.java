package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.archive.history.HistoryIndexer;
import com.lucerna.exchange.archive.index.IndexCheckpoints;
import com.lucerna.exchange.archive.index.IndexStore;
import com.lucerna.exchange.archive.log.ArchivedLog;
import com.lucerna.exchange.archive.log.LogWriter;
import com.lucerna.exchange.archive.replay.StartState;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new archive joins an exchange at 1/16 of the account limit, in a child JVM with 1/16 of a server's 2 GiB heap. */
final class ArchiveJoinMemoryTest {
    private static final int ACCOUNT_COUNT = 262_000;
    private static final int ACCOUNTS_PER_BATCH = 1_000;
    private static final String STATE_MARKER = "the state is built";

    @TempDir
    Path directory;

    @Test
    void indexesTheOpeningBalancesOfAllAccountsWithinTheHeap() throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(argument -> argument.startsWith("--"))
                .forEach(command::add);
        // ZGC, which the servers use, has no compressed references either.
        command.addAll(List.of(
                "-Xmx128m",
                "-XX:+UseSerialGC",
                "-XX:-UseCompressedOops",
                "-XX:+ExitOnOutOfMemoryError",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                ArchiveJoinMemoryTest.class.getName(),
                directory.toString()));
        Path outputFile = directory.resolve("output.txt");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertThat(process.waitFor(5, TimeUnit.MINUTES))
                    .as("the child JVM has exited")
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }

        String output = Files.readString(outputFile);
        assertThat(output).contains(STATE_MARKER);
        assertThat(output).as("heap of the joining archive").doesNotContain("OutOfMemoryError");
        assertThat(process.exitValue()).as(output).isZero();
    }

    /** Indexes one entry after a state at position 1, in the directory {@code arguments[0]}. */
    public static void main(String[] arguments) throws IOException {
        Path dataDirectory = Path.of(arguments[0]);
        RestoredEpoch state = createState();
        var log = new ArchivedLog(Files.createDirectories(dataDirectory.resolve("log")));
        try (var writer = new LogWriter(log, 20_000, Runnable::run);
                var store = new IndexStore(
                        dataDirectory.resolve("index"),
                        new IndexCheckpoints(dataDirectory.resolve("checkpoints"), RulesVersion.CURRENT),
                        0)) {
            writer.appendEntry(createEpochEnd(2));
            var indexer = new HistoryIndexer(
                    log,
                    () -> List.of(new StartState(0, 1, 0, () -> Optional.of(state))),
                    store,
                    () -> 0,
                    Runnable::run,
                    Runnable::run,
                    () -> 0);
            System.out.println(STATE_MARKER);
            indexer.requestPosition(2);
            while (indexer.getIndexedState().position() < 2) {
                assertThat(indexer.findAlarm()).isEmpty();
                indexer.doWork();
            }
            indexer.onClose();
        }
    }

    private static RestoredEpoch createState() {
        var executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
        var driver = new ExchangeDriver(executor);
        for (int firstIndex = 0; firstIndex < ACCOUNT_COUNT; firstIndex += ACCOUNTS_PER_BATCH) {
            driver.createIdleAccounts(firstIndex + 2, ACCOUNTS_PER_BATCH);
            driver.executeInputs(IntStream.range(firstIndex, firstIndex + ACCOUNTS_PER_BATCH)
                    .mapToObj(index -> Inputs.encodeDeposit(index + 1L, index + 2, 1))
                    .toArray(EncodedMessage[]::new));
            driver.takeOutputs();
        }
        assertThat(driver.queryExchange().depositedTotal()).isEqualTo(ACCOUNT_COUNT);
        ClusterState cluster = ClusterState.createGenesis(1, RulesVersion.CURRENT);
        cluster.applyEntry(createEpochEnd(1));
        return new RestoredEpoch(
                new LogAddress(1, 0, 0),
                new ClusterChunk(cluster, new byte[OutputChain.HASH_BYTES]),
                executor.getEngine());
    }

    private static LogEntry createEpochEnd(long position) {
        var buffer = new UnsafeBuffer(new byte[LogEntry.HEADER_BYTES]);
        LogEntry.putHeader(buffer, 0, EntryKind.EPOCH_END, 1, position, ExchangeDriver.START_TIME_MS);
        return new LogEntry().wrap(buffer, 0, LogEntry.HEADER_BYTES);
    }
}
