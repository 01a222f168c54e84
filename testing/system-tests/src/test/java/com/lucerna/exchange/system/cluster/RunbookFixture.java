package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Stages each failure of docs/runbooks.md, and runs the commands of its section as they are written there. The tests are
 * in several classes because classes run in parallel.
 */
abstract class RunbookFixture {
    private static final long EPOCH_LENGTH_MS = 2_000;

    @TempDir
    Path directory;

    TestExchange exchange;
    LocalCluster cluster;
    DocumentedCommands runbooks;
    Registry registry;

    @BeforeEach
    void createExchange() throws IOException {
        exchange = new TestExchange(directory.resolve("exchange"), EPOCH_LENGTH_MS);
        cluster = exchange.getCluster();
        registry = HttpRegistry.createClient(exchange.getDeployment());
        runbooks = new DocumentedCommands(
                        "runbooks.md", directory, exchange.getDeployment().directory())
                .setVariable("BACKUP", directory.resolve("backup"))
                .setVariable("MARKET", "TEST-USD");
    }

    @AfterEach
    void stopExchange() {
        exchange.close();
    }

    static OrderRequest createOrder(Side side) {
        return new OrderRequest().setLimit(MARKET_ID, side, PRICE_TICKS, 1);
    }

    void waitForCheckpoint(long epoch) {
        Waits.waitUntil(
                "epoch " + epoch + " is registered",
                TIMEOUT,
                () -> registry.getStatus().latestEpoch() >= epoch);
    }
}
