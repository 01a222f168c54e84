package com.lucerna.exchange.benchmarks.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.snapshot.ChunkDescriber;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Snapshots of a state that spans several chunks, under the benchmarks' workloads. */
class SnapshotRoundTripTest {
    private final BatchLog log = new BatchLog();
    private final ExchangeDriver driver = new ExchangeDriver(log);
    private final Workload workload = new ExchangeCoreWorkload(driver, 1, 200_000);

    @BeforeEach
    void preloadBooks() {
        workload.setUp();
        executeBatches(100);
    }

    @AfterEach
    void closeDriver() {
        driver.close();
    }

    @Test
    void restoredEngineContinuesLikeTheOriginal() {
        List<byte[]> chunks = Snapshots.encodeChunks(driver.getEngine().freeze());
        try (Engine twin = Snapshots.restoreEngine(chunks, RulesVersion.CURRENT)) {
            assertThat(Snapshots.encodeChunks(twin.freeze())).containsExactlyElementsOf(chunks);
            OutputBuffer twinOutput = new OutputBuffer(0);
            for (int i = 0; i < 300; i++) {
                executeBatches(1);
                log.executeBatch(log.getBatchCount() - 1, twin, twinOutput);
                assertThat(copyRecords(twinOutput)).isEqualTo(copyRecords(driver.getOutput()));
            }
            assertThat(Snapshots.computeDigest(twin.freeze()))
                    .isEqualTo(Snapshots.computeDigest(driver.getEngine().freeze()));
        }
    }

    @Test
    void walkOnAnotherThreadSeesTheStateAtTheFreeze() {
        for (int i = 0; i < 5; i++) {
            String expectedDigest = Snapshots.computeDigest(driver.getEngine().freeze());
            FrozenState state = driver.getEngine().freeze();
            executeBatches(1);
            CompletableFuture<String> walk = CompletableFuture.supplyAsync(() -> Snapshots.computeDigest(state));
            while (!walk.isDone()) {
                executeBatches(1);
            }
            assertThat(walk.join()).isEqualTo(expectedDigest);
            assertThat(driver.getEngine().isFrozen()).isFalse();
        }
    }

    @Test
    void descriptionNamesEveryOrderInIdOrder() {
        List<Long> orderIds = Snapshots.encodeChunks(driver.getEngine().freeze()).stream()
                .flatMap(chunk -> ChunkDescriber.describeChunk(new UnsafeBuffer(chunk), 0, chunk.length).stream())
                .filter(record -> record.table().equals("open_order"))
                .map(record -> Long.valueOf(record.fields().getFirst().value()))
                .toList();

        assertThat(orderIds)
                .hasSize((int) driver.getEngine().getRestingOrderCount())
                .isSorted();
    }

    @Test
    void restoreRejectsMissingReorderedTruncatedAndNewerChunks() {
        List<byte[]> chunks = Snapshots.encodeChunks(driver.getEngine().freeze());
        byte[] first = chunks.getFirst();
        byte[] newer = first.clone();
        newer[0] = 99;

        assertRejected(chunks.subList(0, chunks.size() - 1), "is incomplete");
        assertRejected(List.of(first, chunks.get(2)), "out of order");
        assertRejected(List.of(Arrays.copyOf(first, first.length - 1)), "cut off");
        assertRejected(List.of(Arrays.copyOf(first, first.length + 1)), "follow the last record");
        assertRejected(List.of(newer), "formatVersion=99");
    }

    @Test
    void auditReportsAChangedBalanceAndAChangedPosition() {
        List<byte[]> chunks = Snapshots.encodeChunks(driver.getEngine().freeze());
        // The third field of the first account is its cash, and that of the first position its lots.
        flipThirdField(
                chunks.stream().filter(chunk -> chunk[1] == 3).findFirst().orElseThrow());
        flipThirdField(
                chunks.stream().filter(chunk -> chunk[1] == 4).findFirst().orElseThrow());

        try (Engine engine = Snapshots.restoreEngine(chunks, RulesVersion.CURRENT)) {
            assertThatThrownBy(() -> Snapshots.computeDigest(engine.freeze()))
                    .hasMessageContaining("money is not conserved")
                    .hasMessageContaining("is unbalanced");
        }
    }

    /** Changes the value by 1. The chunk header has 14 bytes, and the first two fields have one byte each. */
    private static void flipThirdField(byte[] chunk) {
        chunk[16] ^= 2;
    }

    private static void assertRejected(List<byte[]> chunks, String expectedMessage) {
        assertThatThrownBy(() -> Snapshots.restoreEngine(chunks, RulesVersion.CURRENT))
                .isInstanceOf(StateFormatException.class)
                .hasMessageContaining(expectedMessage);
    }

    private static byte[] copyRecords(OutputBuffer output) {
        return Arrays.copyOf(output.getArray(), output.getLength());
    }

    private void executeBatches(int batchCount) {
        for (int i = 0; i < batchCount; i++) {
            workload.executeBatch(100);
        }
    }
}
