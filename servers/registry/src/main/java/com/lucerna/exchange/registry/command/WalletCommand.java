package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows a wallet, and optionally funds it or exports its key. */
@Command(name = "wallet", description = "Show an account's simulated wallet, fund it, or export its key.")
public final class WalletCommand extends AccountCommand {
    @Option(
            names = "--fund",
            paramLabel = "AMOUNT",
            description =
                    "Creates money in the wallet, with the administrator's key if it is on this host, otherwise from the faucet.")
    private @Nullable BigDecimal fundingAmount;

    @Option(
            names = "--export-key",
            paramLabel = "FILE",
            description = "Writes the key that authorizes the wallet's deposits. Needs the administrator's keys.")
    private @Nullable Path keyFile;

    @Mixin
    private final RequestIdOption requestIdOption = new RequestIdOption();

    @Override
    void callRegistry(Registry registry) {
        if (keyFile != null) {
            if (Limits.isOwnerKeyId(getAccountId(registry))) {
                throw new UserInputException("--export-key does not apply to the wallet of an owner key");
            }
            byte[] secret = DeploymentIdentities.loadWalletKey(loadDeployment(), getAccountId(registry))
                    .getSecret()
                    .toBytes();
            if (!Files.exists(keyFile)) {
                SecretFiles.writeSecret(keyFile, secret);
            } else if (!Arrays.equals(SecretFiles.readSecret(keyFile), secret)) {
                throw new UserInputException("--export-key=" + keyFile + " already exists, and holds another key");
            }
        }
        if (fundingAmount != null) {
            long amount = Decimals.toCashUnits(fundingAmount);
            findOwnerKey()
                    .ifPresentOrElse(
                            key -> fundOwner(registry, key, amount),
                            () -> fundWallet(registry, List.of(new Grant(getAccountId(registry), amount, 0))));
        }
        try {
            printLine(formatWallet(registry.getWallet(getAccountId(registry))));
        } catch (RegistryUnavailableException e) {
            if (fundingAmount == null) {
                throw e;
            }
            printError("warning: the wallet was funded, but its balance is unknown: " + e.getMessage());
        }
    }

    private boolean usesFaucet(RegistryStatus status) {
        return status.isFaucetEnabled() && !hasAdministratorKey();
    }

    private void fundWallet(Registry registry, List<Grant> grants) {
        RegistryStatus status = registry.getStatus();
        requestIdOption.sendRequest(requestId -> registry.fundAccounts(
                usesFaucet(status)
                        ? FundingRequest.createFaucetRequest(requestId, grants)
                        : FundingRequest.createSignedRequest(
                                status.exchangeId(),
                                requestId,
                                grants,
                                DeploymentIdentities.loadSigningKey(loadDeployment(), Deployment.ADMINISTRATOR_NAME))));
    }

    private void fundOwner(Registry registry, VerifyingKey ownerKey, long amount) {
        RegistryStatus status = registry.getStatus();
        requestIdOption.sendRequest(requestId -> {
            var request = new OwnerFundingRequest(requestId, ownerKey, amount, null);
            return registry.fundOwner(
                    usesFaucet(status)
                            ? request
                            : request.withSignature(
                                    status.exchangeId(),
                                    DeploymentIdentities.loadSigningKey(
                                            loadDeployment(), Deployment.ADMINISTRATOR_NAME)));
        });
    }
}
