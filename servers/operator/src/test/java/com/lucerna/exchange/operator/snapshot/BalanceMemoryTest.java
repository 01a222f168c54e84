package com.lucerna.exchange.operator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.Limits;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Measures the balances that stay reachable for a few accounts, and extrapolates to the engine's limit. */
final class BalanceMemoryTest {
    private static final Path UNIT_FILE = Path.of("../../deploy/systemd/lucerna-operator@.service");
    private static final int ACCOUNT_COUNT = 256;
    private static final int BALANCE_BYTES = 16;

    private final List<WeakReference<byte[]>> pageReferences = new ArrayList<>();
    private long peakBytes;

    @Test
    @ExpectedFailure(bug = "r6-operator-heap-is-below-the-account-limit", message = "the bytes of balances")
    void defaultHeapHoldsTheBalancesOfAllAccountsWhileTheRegistryIsSlow() throws IOException {
        try (var cluster = new SnapshotCluster()) {
            SnapshotCluster.Node node = cluster.nodes.getFirst();
            cluster.isRegistryUp = false;
            saveBalances(cluster, node, 1);
            List<Runnable> pendingCalls = new ArrayList<>();
            cluster.registryExecutor = pendingCalls::add;
            cluster.runFor(1_000);
            for (int epoch = 2; epoch <= 4; epoch++) {
                saveBalances(cluster, node, epoch);
            }
            assertThat(node.getStatus().savedEpoch()).isEqualTo(4);
        }

        assertThat(peakBytes / ACCOUNT_COUNT * Limits.MAX_ACCOUNT_ID)
                .as("the bytes of balances at accountCount=%d", Limits.MAX_ACCOUNT_ID)
                .isLessThan(readDefaultHeapBytes() * 3 / 4);
    }

    private void saveBalances(SnapshotCluster cluster, SnapshotCluster.Node node, int epoch) {
        var state = new SyntheticState(epoch, epoch, List.of());
        state.equityPagesSupplier = this::allocatePagesAndRecordPeak;
        node.saveFrozenState(1, epoch, state);
        cluster.runFor(1_000);
    }

    private List<byte[]> allocatePagesAndRecordPeak() {
        byte[] page = new byte[ACCOUNT_COUNT * BALANCE_BYTES];
        pageReferences.add(new WeakReference<>(page));
        System.gc();
        long reachableBytes = pageReferences.stream()
                .map(WeakReference::get)
                .filter(Objects::nonNull)
                .mapToLong(reachablePage -> reachablePage.length)
                .sum();
        peakBytes = Math.max(peakBytes, reachableBytes);
        return List.of(page);
    }

    private static long readDefaultHeapBytes() throws IOException {
        Matcher option = Pattern.compile("-Xmx(\\d+)g").matcher(Files.readString(UNIT_FILE));
        assertThat(option.find()).as("-Xmx in file=%s", UNIT_FILE).isTrue();
        return Long.parseLong(option.group(1)) << 30;
    }
}
