package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionListener;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Clients that outlive {@code lucerna restore --accept-loss}. */
final class ReplacedHistoryTest extends RunbookFixture {
    @Test
    void everyClientLearnsThatItsHistoryWasReplaced() throws Exception {
        Deployment deployment = exchange.start().getDeployment();
        var failureReason = new CompletableFuture<String>();
        var listener = new SessionListener() {
            @Override
            public void onFailure(String reason) {
                failureReason.complete(reason);
            }
        };
        try (ExchangeClient trader = exchange.connectNewTrader();
                var web = new WebClient(deployment, "127.0.0.1")) {
            ApiKey key = DeploymentClients.deriveApiKey(
                    deployment, trader.getAccount().accountId());
            SessionOptions options =
                    SessionOptions.createDefault(DeploymentClients.listGateways(deployment, key.keyId()), key);
            try (var subscriber = ExchangeClient.connect(
                    options.withSlot(1), deployment.getAuthorityCertificateFile(), listener, TIMEOUT)) {
                subscriber.watchBook(MARKET_ID, _ -> {});
                trader.placeOrder(createOrder(Side.BUY).setClientOrderId("kept"));
                restoreFromLeader();

                assertThat(failureReason).succeedsWithin(TIMEOUT).asString().contains("history was replaced");
            }
            assertThatThrownBy(trader::getAccount).satisfies(ReplacedHistoryTest::assertHistoryReplaced);
            assertHistoryReplaced(trader.submit(new Commands().placeOrder(createOrder(Side.BUY)))
                    .getFirst()
                    .exceptionNow());

            long historyId = ExchangeHistory.loadHistory(deployment).historyId();
            assertThat(historyId).isPositive();
            assertThat(web.getPublic("/fapi/v1/ping").headers().firstValueAsLong("X-Lucerna-History-Id"))
                    .hasValue(historyId);
            assertThat(web.openStream("/ws/" + key.computeListenKey(0)).closeReason)
                    .succeedsWithin(TIMEOUT)
                    .asString()
                    .contains("listenKey does not exist");
            try (ExchangeClient newTrader = exchange.connectClient(options)) {
                assertThat(newTrader.getOpenOrders(MARKET_ID))
                        .extracting(OrderState::clientOrderId)
                        .containsExactly("kept");
            }

            assertThat(CommandRun.runCommand(deployment.directory(), "admin", "create-account")
                            .expectSuccess())
                    .as("ids that the lost history cannot have issued")
                    .contains("account=" + (key.keyId() + 10_001) + " key=" + (key.keyId() + 10_001));
        }
    }

    private void restoreFromLeader() throws Exception {
        Node leader = cluster.waitForLeader();
        exchange.listFollowers(leader).forEach(cluster::killNode);
        cluster.killNode(leader);
        Node.listGateways(exchange.getDeployment()).forEach(cluster::killNode);
        runbooks.setVariable("BACKUP", leader.getName()).runBlock("Backup and restore", 2);
    }

    private static void assertHistoryReplaced(Throwable failure) {
        assertThat(failure)
                .isInstanceOfSatisfying(
                        ExchangeException.SessionFailed.class,
                        failed -> assertThat(failed.isHistoryReplaced()).isTrue());
    }
}
