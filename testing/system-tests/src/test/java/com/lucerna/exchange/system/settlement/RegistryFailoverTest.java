package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.settlement.Wallet;
import com.lucerna.exchange.system.cluster.TestExchange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Settlement on real processes while replicas of the registry fail. */
class RegistryFailoverTest {
    private static final long AMOUNT = 1_000_000;

    private TradingExchange trading;
    private List<Node> replicas;
    private int accountId;
    private long requestId = 1000;

    @Test
    void settlesWithoutAnyOneReplicaAndPaysOnceAfterAllArePutBack(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        try (var exchange = new TradingExchange(directory.resolve("exchange"), 3)) {
            trading = exchange;
            trading.startTrading();
            accountId = trading.buyer.getAccount().accountId();
            Deployment deployment = trading.exchange.getDeployment();
            replicas = Node.listRegistryServers(deployment);
            Path backupFile = directory.resolve("backup.db");
            trading.runCommand("registry", "--backup-to", backupFile).expectSuccess();

            // These deposits exceed one log entry, and the later ones are credited only after them.
            try (var client = HttpRegistry.createClient(deployment, Deployment.REGISTRY_NAME)) {
                repeatUntilKnown(() -> client.fundAccounts(FundingRequest.createFaucetRequest(
                        requestId, Collections.nCopies(5000, new Grant(Limits.INSURANCE_ACCOUNT_ID, 0, 1)))));
            }

            var faults = new ProcessFaults(trading.cluster);
            faults.pauseNode(Node.REGISTRY);
            depositAndClaim();
            faults.resumeNode(Node.REGISTRY);
            trading.exchange.waitUntilRecovered();
            trading.cluster.killNode(replicas.getLast());
            trading.cluster.killNode(Node.REGISTRY);
            trading.cluster.startNode(Node.REGISTRY);
            trading.cluster.waitUntilReady(List.of(Node.REGISTRY));
            WithdrawalProof proof = depositAndClaim();

            for (boolean hasBackup : List.of(true, false)) {
                for (Node replica : replicas) {
                    trading.cluster.killNode(replica);
                    Path dataDirectory = deployment.getDataDirectory(replica.getName());
                    IoUtil.delete(dataDirectory.toFile(), false);
                    if (hasBackup) {
                        Files.copy(
                                backupFile,
                                Files.createDirectory(dataDirectory).resolve(SqliteRegistry.DATABASE_FILE_NAME));
                    }
                }
                trading.exchange.waitUntilRecovered();

                WithdrawalProof paidProof = proof;
                assertThat(repeatUntilKnown(() -> trading.registry.claimWithdrawal(paidProof))
                                .paidAmount())
                        .isZero();
                proof = depositAndClaim();
            }
        }
    }

    private WithdrawalProof depositAndClaim() {
        assertThat(trading.buyer.withdraw(AMOUNT).isOk()).isTrue();
        long expectedCash = trading.buyer.getAccount().cash() + AMOUNT;
        var funding = FundingRequest.createFaucetRequest(++requestId, List.of(new Grant(accountId, 0, AMOUNT)));
        repeatUntilKnown(() -> trading.registry.fundAccounts(funding));
        Waits.waitUntil(
                "the deposit is credited",
                TestExchange.TIMEOUT,
                () -> trading.buyer.getAccount().cash() == expectedCash);
        trading.tradeUntilRegistered();
        WithdrawalProof proof = trading.registry.findWithdrawalProof(accountId).orElseThrow();
        long expectedTotal = (requestId - 1000) * AMOUNT;
        assertThat(repeatUntilKnown(() -> trading.registry.claimWithdrawal(proof))
                        .wallet())
                .isEqualTo(new Wallet(accountId, expectedTotal, expectedTotal));
        return proof;
    }

    private static <T> T repeatUntilKnown(Supplier<T> transfer) {
        return Waits.waitForValue("the outcome of the transfer", TestExchange.TIMEOUT, () -> {
            try {
                return Optional.of(transfer.get());
            } catch (RegistryUnavailableException _) {
                return Optional.empty();
            }
        });
    }
}
