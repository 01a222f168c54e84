package com.lucerna.exchange.system.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.client.AdminCommands;
import com.lucerna.exchange.client.Scope;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.RevocationRecords;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.faults.ProcessFaults;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.system.settlement.CommandRun;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A restore for which the records of {@code admin revoke-key} are the only trace of two revocations. */
final class RecordedRevocationTest extends RunbookFixture {
    private static final int MANAGER_KEY_ID = 50;

    @Test
    void restoreAppliesThemAsTheEngineDid() {
        exchange.start()
                .administer(new AdminCommands()
                        .setAccount(MANAGER_KEY_ID, 0, 0)
                        .issueKey(MANAGER_KEY_ID, MANAGER_KEY_ID, Set.of(Scope.READ, Scope.TRADE, Scope.MANAGE)));
        int createdKeyId = createKey("--key", MANAGER_KEY_ID);
        Path ownerKey = directory.resolve("owner.pem");
        SecretFiles.createPrivateFile(
                ownerKey, SigningKey.generateKey(new SecureRandom()).toPem());
        waitForCheckpoint(1);
        runCommand("wallet", "--private-key", ownerKey, "--fund", 100).expectSuccess();
        runCommand("deposit", "--private-key", ownerKey, "--amount", 60).expectSuccess();
        int protectedKeyId = createKey("--private-key", ownerKey);
        cluster.killNode(Node.REGISTRY);
        Path backup = directory.resolve("backup");
        runCommand("backup", cluster.waitForLeader().getName(), backup).expectSuccess();
        runCommand("admin", "revoke-key", MANAGER_KEY_ID).expectSuccess();
        // The record of an earlier attempt with an unknown outcome.
        new RevocationRecords(exchange.getDeployment()).addKeyId(protectedKeyId);
        assertThat(runCommand("admin", "revoke-key", MANAGER_KEY_ID - 1).output())
                .contains("UNKNOWN_KEY");
        assertThat(runCommand("admin", "revoke-key", protectedKeyId).output()).contains("SIGNATURE_REQUIRED");
        cluster.close();
        cluster.listOperators().forEach(new ProcessFaults(cluster)::wipeDisk);
        cluster.startNode(Node.REGISTRY);
        cluster.waitUntilReady(List.of(Node.REGISTRY));

        runCommand("restore", backup, "--accept-loss").expectSuccess();

        assertThat(ExchangeHistory.loadHistory(exchange.getDeployment()).parseRevokedKeyIds())
                .containsExactlyInAnyOrder(MANAGER_KEY_ID, createdKeyId);
    }

    private int createKey(String option, Object value) {
        String output = runCommand("api-key", "create", "owner", option, value).expectSuccess();
        return Integer.parseInt(output.replaceFirst("(?s).*? key=([0-9]+).*", "$1"));
    }

    private CommandRun runCommand(Object... arguments) {
        return CommandRun.runCommand(exchange.getDeployment().directory(), arguments);
    }
}
