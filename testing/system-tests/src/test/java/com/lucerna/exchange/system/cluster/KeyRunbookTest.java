package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.config.ClusterConfig.OperatorConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.JavaLauncher;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.upgrade.Upgrade;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.transport.LinkKind;
import com.lucerna.exchange.transport.TlsCredentials;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The runbooks for keys and upgrades. */
final class KeyRunbookTest extends RunbookFixture {
    @Test
    void leakedKeysAreReplacedAfterAnAbortedUpgrade() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader()) {
            trader.placeOrder(createOrder(Side.BUY));
            int keyId = trader.getAccount().accountId();
            runbooks.setVariable("KEY", keyId).setVariable("ACCOUNT", keyId).setVariable("NEW_KEY", keyId + 1);
            assertThat(runbooks.runBlock("Leaked key", 0)).contains("cancelled 1 orders");
            assertThatThrownBy(() -> exchange.connectClient(keyId)).hasMessageContaining("UNKNOWN_KEY");
        }

        var upgrade = new Upgrade(cluster);
        int absentGeneration = upgrade.startStandby(3, JavaLauncher.forThisBuild());
        Node.listOperators(exchange.getDeployment(), absentGeneration).forEach(cluster::killNode);
        waitForCheckpoint(upgrade.announceForEarliestEpoch(absentGeneration).handoffEpoch());
        assertThat(runbooks.setVariable("GENERATION", absentGeneration).runBlock("Aborted upgrade", 0))
                .contains("ABORTED");

        Deployment deployment = exchange.getDeployment();
        TlsCredentials leaked = TlsCredentials.load(deployment, Deployment.getGatewayName(0));
        runbooks.setVariable("NODE", Deployment.getGatewayName(0)).runBlock("Leaked certificate", 0);
        runbooks.runBlock("Leaked key", 1);
        Node leader = cluster.waitForLeader();
        assertThat(leader.generation()).isEqualTo(absentGeneration + 1);
        OperatorConfig operator = deployment.loadCluster(leader.generation()).getOperator(leader.id());
        ClusterFaultTest.checkRejected(leaked, LinkKind.INTERNAL, operator.host(), operator.orderPort());
        assertThat(cluster.getDeployment().getLogFile(leader.getName()))
                .content()
                .contains("the certificate is revoked");
        try (var client = new WebClient(deployment, "127.0.0.1")) {
            assertThat(client.getPublic("/fapi/v1/depth?symbol=TEST-USD").statusCode())
                    .isEqualTo(200);
        }
    }

    @Test
    void rotationAcceptsBothSecretsAndThenOnlyTheNewOne() throws Exception {
        try (ExchangeClient trader = exchange.start().connectNewTrader();
                var webClient = new WebClient(exchange.getDeployment(), "127.0.0.1")) {
            int keyId = trader.getAccount().accountId();
            ApiKey oldKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), keyId);
            assertThat(listWebStatuses(webClient, oldKey)).containsExactly(200);
            String output = runbooks.setVariable("KEY", keyId).runBlock("Master secret rotation", 0);
            ApiKey newKey = DeploymentClients.deriveApiKey(exchange.getDeployment(), keyId);
            waitUntilAllGatewaysAnswer(newKey, /* isAccepted= */ true);
            assertThat(output).contains(newKey.secret()).doesNotContain(oldKey.secret());
            assertThat(trader.placeOrder(createOrder(Side.BUY)).code()).isEqualTo(ResultCode.OK);
            assertThat(readOpenOrders(oldKey)).hasSize(1).isEqualTo(readOpenOrders(newKey));
            assertThat(listWebStatuses(webClient, newKey, oldKey)).containsExactly(200, 200);
            WebClient.Stream oldStream = webClient.openStream("/ws/" + oldKey.computeListenKey(0));
            WebClient.Stream newStream = webClient.openStream("/ws/" + newKey.computeListenKey(0));

            runbooks.runBlock("Master secret rotation", 1);
            waitUntilAllGatewaysAnswer(oldKey, /* isAccepted= */ false);
            assertThat(readOpenOrders(newKey)).hasSize(1);
            assertThatThrownBy(() -> readOpenOrders(oldKey)).hasMessageContaining("BAD_PROOF");
            assertThat(listWebStatuses(webClient, oldKey, newKey)).containsExactly(401, 200);
            assertThat(oldStream.closeReason)
                    .succeedsWithin(TestExchange.TIMEOUT)
                    .asString()
                    .contains("retired");
            Waits.waitUntil(
                    "the session of the retired secret has ended",
                    TestExchange.TIMEOUT,
                    () -> trader.call(async ->
                            CompletableFuture.completedFuture(async.getSession().isClosed())));
            assertThatThrownBy(trader::getAccount).isInstanceOf(ExchangeException.Refused.class);
            assertThat(newStream.closeReason).isNotDone();
            assertThat(webClient.getPublic("/fapi/v1/depth?symbol=TEST-USD").statusCode())
                    .isEqualTo(200);
        }
    }

    private void waitUntilAllGatewaysAnswer(ApiKey key, boolean isAccepted) {
        Waits.waitUntil(
                "every gateway answers the login with isAccepted=" + isAccepted,
                TestExchange.TIMEOUT,
                () -> DeploymentClients.listGateways(exchange.getDeployment(), 0).stream()
                        .allMatch(gateway -> exchange.acceptsLogin(gateway, key) == isAccepted));
    }

    private static List<Integer> listWebStatuses(WebClient client, ApiKey... keys) throws Exception {
        List<Integer> statuses = new ArrayList<>();
        for (ApiKey key : keys) {
            statuses.add(client.getSigned("/fapi/v3/account", key).statusCode());
        }
        return statuses;
    }

    private List<OrderState> readOpenOrders(ApiKey key) {
        Deployment deployment = exchange.getDeployment();
        var options = SessionOptions.createDefault(DeploymentClients.listGateways(deployment, 0), key)
                .withSlot(1);
        try (var client = exchange.connectClient(options)) {
            return client.getOpenOrders(MARKET_ID);
        }
    }
}
