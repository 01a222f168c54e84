package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.JournalReceipt;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The three operators of the first cluster, which confirm a journal without deposits and keep renewing their receipts. */
final class RunningOperators implements AutoCloseable {
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final JournalReceipt[] receipts = new JournalReceipt[3];
    private final Routes routes;

    RunningOperators(Routes routes) {
        this.routes = routes;
        Arrays.fill(receipts, JournalReceipt.NONE);
        renewReceipts();
        RegistryFixture.sendRequest(
                routes, RegistryFixture.createOperator(1, 0), "GET", "requesteddeposits?after=0", Map.of());
        renewReceipts();
        renewReceipts();
        var _ = timer.scheduleWithFixedDelay(this::renewReceipts, 0, 10, TimeUnit.MILLISECONDS);
    }

    private void renewReceipts() {
        Arrays.setAll(receipts, id -> (JournalReceipt) RegistryFixture.sendRequest(
                routes, RegistryFixture.createOperator(1, id), "POST", "receipts?historyId=0", receipts[id]));
    }

    @Override
    public void close() {
        timer.close();
    }
}
