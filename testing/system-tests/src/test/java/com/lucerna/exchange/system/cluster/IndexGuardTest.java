package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.PriceCrash.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.MarketState;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.status.ClusterReport;
import com.lucerna.exchange.launcher.status.ExchangeStatus;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A wrong and a real price gap, with the default threshold, on real processes. */
final class IndexGuardTest extends RunbookFixture {
    private static final int ORACLE_ID = 100;
    private static final int SECOND_ORACLE_ID = 101;
    private static final int LONG_ID = 102;

    @Test
    void wrongPriceRaisesAnAlarmAndOnlyARealFallLiquidates() throws Exception {
        exchange.start()
                .administer(new AdminCommands()
                        .setAccount(ORACLE_ID, 0, 0)
                        .issueKey(ORACLE_ID, ORACLE_ID, Set.of(Scope.ORACLE))
                        .issueKey(SECOND_ORACLE_ID, ORACLE_ID, Set.of(Scope.ORACLE))
                        .setAccount(LONG_ID, 0, 0)
                        .issueKey(LONG_ID, LONG_ID, Set.of(Scope.READ, Scope.TRADE)));
        assertThat(
                        runCommand(
                                "admin set-market GUARDED --tick 0.01 --lot 0.001 index_timeout_ms=0 funding_interval_ms=0 max_basis_ppm=0"))
                .containsPattern("min_source_count\" : 1\\b")
                .containsPattern("max_index_move_ppm\" : 0\\b");
        runCommand("wallet --account " + LONG_ID + " --fund 102");
        runCommand("deposit --account " + LONG_ID + " --amount 102");
        try (ExchangeClient maker = exchange.connectNewTrader();
                ExchangeClient stopTrader = exchange.connectNewTrader();
                ExchangeClient longTrader = exchange.connectClient(LONG_ID);
                ExchangeClient oracle = exchange.connectClient(ORACLE_ID)) {
            PriceCrash.reportIndex(oracle, PRICE_TICKS);
            PriceCrash.prepareCrash(maker, longTrader, stopTrader);
            AccountState before = longTrader.getAccount();

            assertThat(runCommand("price GUARDED 100 --key " + ORACLE_ID)).contains("the move counts once");

            assertThat(ExchangeStatus.readStatus(exchange.getDeployment(), ClusterReport.collect(cluster, TIMEOUT))
                            .alarms())
                    .anyMatch(alarm -> alarm.source().equals("GUARDED")
                            && alarm.message().contains("price=100.00 awaits confirmation"));
            waitForMetric("lucerna_market_is_index_unconfirmed{market=\"GUARDED\"} 1");
            waitForMetric("lucerna_market_is_index_stale{market=\"GUARDED\"} 1");
            PriceCrash.reportIndex(oracle, PRICE_TICKS);
            waitForMetric("lucerna_market_is_index_unconfirmed{market=\"GUARDED\"} 0");
            waitForMetric("lucerna_market_unconfirmed_moves{market=\"GUARDED\"} 1");
            assertThat(longTrader.getAccount()).isEqualTo(before);
            assertThat(stopTrader.getOpenOrders(MARKET_ID)).hasSize(1);

            runCommand("price GUARDED 100 --key " + SECOND_ORACLE_ID);
            PriceCrash.reportIndex(oracle, PRICE_TICKS - 1);
            assertThat(getMarket(maker).indexPriceTicks()).isEqualTo(PRICE_TICKS);
            runbooks.setVariable("WRONG_KEY", SECOND_ORACLE_ID)
                    .setVariable("MARKET", "GUARDED")
                    .setVariable("PRICE", 1000)
                    .runBlock("Index unconfirmed", 0);
            assertThat(getMarket(maker).indexPriceTicks()).isEqualTo(PRICE_TICKS - 1);
            assertThat(getMarket(maker).unconfirmedPriceTicks()).isZero();

            Waits.waitUntil(
                    "a fall of 30% has liquidated the long position",
                    TIMEOUT, () -> {
                        PriceCrash.reportIndex(oracle, PRICE_TICKS * 7 / 10);
                        return longTrader.getAccount().positions().isEmpty();
                    });

            runCommand("admin set-market GUARDED max_index_move_ppm=500000");
            assertThat(runCommand("admin set-market GUARDED taker_fee_ppm=400"))
                    .contains("max_index_move_ppm\" : 500000");
            assertThat(runCommand("price GUARDED 1000 --key " + ORACLE_ID)).doesNotContain("the move counts once");
            assertThat(getMarket(maker).indexPriceTicks()).isEqualTo(PRICE_TICKS);
        }
    }

    private static MarketState getMarket(ExchangeClient client) {
        return client.getMarkets().get(MARKET_ID - 1);
    }

    private String runCommand(String command) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), (Object[]) command.split(" "))
                .expectSuccess();
    }

    private void waitForMetric(String line) {
        Waits.waitUntil(
                "the gateway's metrics contain line=" + line,
                TIMEOUT,
                () -> cluster.getStatusClient()
                        .requestMetrics(Node.ofGateway(0))
                        .join()
                        .orElse("")
                        .contains(line));
    }
}
