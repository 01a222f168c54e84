package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The command line's exports, on real processes. */
class ExportCommandTest {
    @TempDir
    static Path directory;

    private static TestExchange exchange;

    @BeforeAll
    static void startExchange() {
        exchange = new TestExchange(directory.resolve("exchange"), 2000);
        DeploymentBuilder.addArchive(exchange.getDeployment(), DeploymentPlan.LOOPBACK);
        var _ = exchange.start();
    }

    @AfterAll
    static void stopExchange() {
        exchange.close();
    }

    @Test
    void keepsALeadingAtSignOfAnArgument() {
        assertThat(runCommand("history", "orders", "@@a").expectFailure()).contains("market=@@a is not listed");
    }

    @Test
    void exportsNoLimitPriceForAMarketOrder() {
        try (ExchangeClient maker = exchange.connectNewTrader();
                ExchangeClient taker = exchange.connectNewTrader()) {
            assertThat(maker.executeBatch(new Commands()
                            .placeOrder(new OrderRequest()
                                    .setLimit(TestExchange.MARKET_ID, Side.SELL, TestExchange.PRICE_TICKS, 3))))
                    .allMatch(CommandResult::isOk);
            int accountId = taker.getAccount().accountId();
            runCommand("order", "place", "TEST-USD", "buy", "0.003", "--key", accountId)
                    .expectSuccess();
            Waits.waitUntil("the archive has the fill", TestExchange.TIMEOUT, () -> hasArchivedFill(maker));

            assertThat(runCommand("history", "orders", "--account", accountId).expectSuccess())
                    .contains(",status,trigger_price,cancel_reason\r\n", ",0.003,0.003,FILLED,0.00,\r\n")
                    .as("the exported market order")
                    .contains(",BUY,0.00,");
        }
    }

    @Test
    void printsAndExportsTheReasonOfAnUnfilledOrder() {
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            int accountId = trader.getAccount().accountId();
            assertThat(runCommand("order", "place", "TEST-USD", "sell", "0.003", "--key", accountId)
                            .expectSuccess())
                    .contains("CANCELLED filled=0.000 remaining=0.000 reason=UNFILLED_REMAINDER");
            Waits.waitUntil(
                    "the archive answers",
                    TestExchange.TIMEOUT,
                    () -> runCommand("history", "orders", "--account", accountId)
                                    .exitCode()
                            == 0);

            assertThat(runCommand("history", "orders", "--account", accountId).expectSuccess())
                    .contains(",CANCELLED,0.00,UNFILLED_REMAINDER\r\n");
        }
    }

    /** Only a child process has the real {@code System.out}, which catches the exception of a failed write. */
    @ParameterizedTest
    @ValueSource(strings = {"statement --key KEY", "admin show-key KEY", "cluster status", "admin revoke-key KEY"})
    void reportsAFailedWriteToStandardOutput(String command) throws Exception {
        try (ExchangeClient trader = exchange.connectNewTrader()) {
            String keyId = String.valueOf(trader.getAccount().accountId());
            Waits.waitUntil(
                    "the archive answers",
                    TestExchange.TIMEOUT,
                    () -> runCommand("statement", "--key", keyId).exitCode() == 0);
            var builder = new ProcessBuilder(JavaLauncher.forThisBuild()
                    .createCommandLine(List.of(command.replace("KEY", keyId).split(" "))));
            builder.environment()
                    .put("LUCERNA_DIR", exchange.getDeployment().directory().toString());

            Process process = builder.redirectOutput(new File("/dev/full")).start();

            String errorOutput = new String(process.getErrorStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.waitFor()).as(errorOutput).isEqualTo(7);
            assertThat(errorOutput).contains("a write to standard output failed");
        }
    }

    private static boolean hasArchivedFill(ExchangeClient client) {
        try {
            return !client.call(HistoryQuery.FILLS::readPage).rows().isEmpty();
        } catch (ExchangeException.Refused _) {
            return false;
        }
    }

    private static CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }
}
