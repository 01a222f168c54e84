package com.lucerna.exchange.operator.snapshot.registry;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.settlement.BalancePart;
import com.lucerna.exchange.settlement.Registry;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

final class BalanceUploadTest {
    private int storedPageCount;

    private final Registry registry = (Registry) Proxy.newProxyInstance(
            Registry.class.getClassLoader(),
            new Class<?>[] {Registry.class},
            (_, _, arguments) -> storePart((BalancePart) arguments[0]));

    @Test
    void sendsTheBalancesAgainToALeaderThatLacksThem() {
        var upload = new BalanceUpload(1, new BalanceTree(Digest.ZERO, List.of(new byte[16])));
        runRounds(upload, BalanceUpload.WATCH_ROUND_COUNT - 1);
        assertThat(storedPageCount).isEqualTo(1);

        storedPageCount = 0;
        runRounds(upload, 2 * BalanceUpload.WATCH_ROUND_COUNT);

        assertThat(storedPageCount).isEqualTo(1);
        assertThat(upload.isComplete()).isTrue();
    }

    private void runRounds(BalanceUpload upload, int roundCount) {
        for (int round = 0; round < roundCount && !upload.isComplete(); round++) {
            upload.sendPart(registry, 1);
        }
    }

    private BalancePart.Progress storePart(BalancePart part) {
        boolean isAccepted = storedPageCount < part.pageCount() && part.firstPageIndex() == storedPageCount;
        storedPageCount += isAccepted ? part.pages().size() : 0;
        return new BalancePart.Progress(storedPageCount, isAccepted);
    }
}
