package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.MARKET_ID;
import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AccountStream;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.launcher.DeploymentPlan;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.launcher.provision.DeploymentBuilder;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the gateways and the archive add to sub-accounts: secrets, reads with the owner's key, and ids after a restore. */
final class OwnerTest {
    private static final int MANAGER_KEY_ID = 50;
    private static final int FIRST_ACCOUNT_ID = Limits.FIRST_ENGINE_ID + 700;
    private static final int FIRST_KEY_ID = Limits.FIRST_ENGINE_ID + 900;

    @TempDir
    Path directory;

    @Test
    void servesSubAccountsToTheirOwnerAlone() {
        try (var exchange = new TestExchange(directory, 2_000)) {
            Deployment deployment = exchange.getDeployment();
            DeploymentBuilder.addArchive(deployment, DeploymentPlan.LOOPBACK);
            ApiKey lostKey = DeploymentClients.deriveApiKey(deployment, FIRST_KEY_ID);
            var keyRange = new ExchangeHistory.KeyRange(7, Limits.FIRST_ENGINE_ID, Limits.LAST_ENGINE_ID);
            new ExchangeHistory(
                            Deployment.FORMAT_VERSION,
                            0,
                            0,
                            700,
                            900,
                            "",
                            FIRST_ACCOUNT_ID,
                            FIRST_KEY_ID,
                            List.of(keyRange))
                    .saveHistory(deployment);
            try (ExchangeClient owner = exchange.start().connectNewTrader();
                    ExchangeClient stranger = exchange.connectNewTrader()) {
                int ownerId = owner.getAccount().accountId();
                exchange.administer(new AdminCommands()
                        .issueKey(MANAGER_KEY_ID, ownerId, Set.of(Scope.READ, Scope.TRADE, Scope.MANAGE)));
                assertThat(runAsManager("sub-account create bot")).contains("account=" + FIRST_ACCOUNT_ID);
                assertThat(runAsManager("api-key create bot"))
                        .contains(
                                "key=" + FIRST_KEY_ID,
                                DeploymentClients.deriveApiKey(deployment, FIRST_KEY_ID)
                                        .secret());
                assertThat(exchange.acceptsLogin(
                                DeploymentClients.listGateways(deployment, 0).getFirst(), lostKey))
                        .isFalse();
                assertThatThrownBy(() -> owner.getCreatedKey(FIRST_KEY_ID)).hasMessageContaining("NOT_PERMITTED");
                assertThatThrownBy(() -> stranger.getCreatedKey(FIRST_KEY_ID)).hasMessageContaining("UNKNOWN_KEY");
                assertThatThrownBy(() -> owner.getCreatedKey(MANAGER_KEY_ID)).hasMessageContaining("UNKNOWN_KEY");

                runAsManager("sub-account transfer owner bot 250 --client-id t1");
                assertThat(runAsManager("sub-account transfer owner bot 250 --client-id t1"))
                        .contains("transfer=1 had executed already");
                assertThat(runAsManager("statement --sub-account " + FIRST_ACCOUNT_ID))
                        .containsOnlyOnce("TRANSFER,,,250.000000,250.000000")
                        .contains("CLOSING,,,,250.000000");

                assertThatThrownBy(() -> connectReader(
                                        exchange, stranger.getAccount().accountId())
                                .close())
                        .hasMessageContaining("UNKNOWN_SUB_ACCOUNT");
                checkDropCopy(exchange, ownerId);
            }
        }
    }

    private static void checkDropCopy(TestExchange exchange, int ownerKeyId) {
        List<Long> sequences = new CopyOnWriteArrayList<>();
        try (ExchangeClient reader = connectReader(exchange, ownerKeyId);
                ExchangeClient bot = exchange.connectClient(FIRST_KEY_ID).enableResubmission()) {
            new HistoryClient(reader).watchAccount(1, new AccountStream.Listener() {
                @Override
                public void onEvent(AccountEvent event) {
                    sequences.add(event.sequence());
                }

                @Override
                public void onMissingEvents(long firstSequence, long lastSequence) {}
            });
            OrderRequest order = new OrderRequest().setLimit(MARKET_ID, Side.BUY, PRICE_TICKS, 1);
            assertThatThrownBy(() -> reader.placeOrder(order)).hasMessageContaining("only reads");
            assertThat(bot.placeOrder(order).code()).isEqualTo(ResultCode.OK);
            exchange.getCluster().killNode(exchange.getCluster().waitForLeader());
            exchange.waitUntilRecovered();
            assertThat(bot.placeOrder(order).code()).isEqualTo(ResultCode.OK);
            Waits.waitUntil("the drop copy has the second order", TestExchange.TIMEOUT, () -> sequences.contains(3L));
            assertThat(sequences).containsExactly(1L, 2L, 3L);
            assertThat(reader.getOpenOrders(0)).hasSize(2);
        }
    }

    private static ExchangeClient connectReader(TestExchange exchange, int keyId) {
        Deployment deployment = exchange.getDeployment();
        return exchange.connectClient(SessionOptions.createDefault(
                        DeploymentClients.listGateways(deployment, 0),
                        DeploymentClients.deriveApiKey(deployment, keyId))
                .withSlot(1)
                .withSubAccount(FIRST_ACCOUNT_ID));
    }

    private String runAsManager(String command) {
        return CommandRun.runCommand(directory, (Object[]) (command + " --key " + MANAGER_KEY_ID).split(" "))
                .expectSuccess();
    }
}
