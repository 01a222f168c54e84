package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists registered checkpoints. */
@Command(
        name = "checkpoints",
        description = "List the latest registered checkpoints, verify their signatures, and show the vault.")
public final class CheckpointsCommand extends RegistryClientCommand {
    @Option(names = "--last", paramLabel = "COUNT", description = "The number of epochs to list. Default: 20.")
    private int epochCount = 20;

    @Override
    void callRegistry(Registry registry) {
        RegistryStatus status = registry.getStatus();
        List<CheckpointCertificate> certificates =
                registry.getCheckpoints(status.latestEpoch() - epochCount, epochCount);
        ClusterHistory clusters = registry.getClusters();
        for (CheckpointCertificate certificate : certificates) {
            Checkpoint checkpoint = certificate.checkpoint();
            if (!clusters.verifyCertificate(certificate)) {
                throw new UserInputException(
                        "the checkpoint of epoch=" + checkpoint.epoch() + " has no majority of its cluster");
            }
            String signers = certificate.signatures().stream()
                    .map(signature -> String.valueOf(signature.memberId()))
                    .collect(Collectors.joining(","));
            printLine("epoch=" + checkpoint.epoch() + " generation=" + checkpoint.generation() + " position="
                    + checkpoint.inputPosition() + " rules_version=" + checkpoint.rulesVersion() + " signers=" + signers
                    + " state_digest=" + checkpoint.stateDigest());
        }
        if (certificates.isEmpty()) {
            printLine("no checkpoint is registered yet");
        }
        printLine("vault_balance=" + formatAmount(status.vaultBalance()) + " deposited_total="
                + formatAmount(status.depositedTotal()) + " paid_total=" + formatAmount(status.paidTotal()));
    }
}
