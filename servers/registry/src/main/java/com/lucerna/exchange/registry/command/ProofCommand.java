package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import picocli.CommandLine.Command;

/** Fetches a withdrawal proof and verifies it locally. */
@Command(
        name = "proof",
        description =
                "Verify an account's withdrawal proof and its checkpoint's signatures locally, and print the proof as JSON.")
public final class ProofCommand extends AccountCommand {
    @Override
    void callRegistry(Registry registry) {
        int accountId = getAccountId(registry);
        WithdrawalProof proof = fetchProof(registry, accountId);
        ClusterHistory clusters = registry.getClusters();
        boolean isValid = proof.leaf().accountId() == accountId
                && registry.findCheckpoint(proof.epoch())
                        .filter(certificate -> clusters.verifyCertificate(certificate)
                                && proof.verifyAgainst(certificate.checkpoint()))
                        .isPresent();
        if (!isValid) {
            throw new UserInputException("the proof of account=" + accountId
                    + " does not verify against a majority-signed checkpoint of epoch=" + proof.epoch());
        }
        printLine(RegistryJson.MAPPER.writeValueAsString(proof));
    }
}
