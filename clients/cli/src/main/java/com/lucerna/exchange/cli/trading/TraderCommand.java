package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.client.ExchangeException;
import com.lucerna.exchange.client.OwnerRequest;
import com.lucerna.exchange.client.TraderKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.RegistryException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command that acts with a trader's API key. */
abstract class TraderCommand extends ClientCommand {
    private static final String SECRET_VARIABLE = "LUCERNA_API_SECRET";

    @Option(
            names = "--key",
            paramLabel = "ID",
            defaultValue = "${env:LUCERNA_KEY:-1}",
            description =
                    "The API key id. Default: $LUCERNA_KEY, or the administrator's, which cannot trade. Its secret is $"
                            + SECRET_VARIABLE
                            + ", or derives from the administrator's files in the deployment directory.")
    private int keyId;

    @Option(
            names = "--private-key",
            paramLabel = "FILE",
            defaultValue = "${env:LUCERNA_PRIVATE_KEY}",
            description =
                    "Log in with this Ed25519 key in place of a secret. An owner key needs no --key. Default: $LUCERNA_PRIVATE_KEY.")
    private @Nullable Path privateKeyFile;

    private @Nullable TraderKey traderKey;

    @Option(names = "--sub-account", paramLabel = "ID", description = "Read this sub-account with its owner's key.")
    private int subAccountId;

    @Override
    final int getSubAccountId() {
        return subAccountId;
    }

    @Override
    final int getKeyId() {
        return keyId;
    }

    @Override
    final ApiKey loadApiKey(Deployment deployment) {
        if (privateKeyFile != null) {
            SigningKey privateKey = DeploymentIdentities.readPrivateKey(privateKeyFile);
            if (keyId == Limits.ADMIN_KEY_ID) {
                keyId = findOwnerId(deployment, privateKey.getVerifyingKey());
            }
            traderKey = new TraderKey(deployment.exchange().exchangeId(), keyId, privateKey);
            try {
                return traderKey.fetchApiKey(
                        DeploymentClients.listGateways(deployment, keyId), deployment.getAuthorityCertificateFile());
            } catch (ExchangeException.SessionFailed failure) {
                throw new UserInputException(String.valueOf(failure.getMessage()), failure);
            }
        }
        String secret = System.getenv(SECRET_VARIABLE);
        return secret == null || secret.isBlank() ? super.loadApiKey(deployment) : new ApiKey(keyId, secret.strip());
    }

    /** Returns {@code request} with its signature if the key is an owner key, and otherwise {@code command}. */
    final Commands selectCommand(OwnerRequest request, Commands command) {
        return traderKey != null && Limits.isOwnerKeyId(keyId) ? traderKey.signRequest(request) : command;
    }

    private static int findOwnerId(Deployment deployment, VerifyingKey ownerKey) {
        try (HttpRegistry registry = HttpRegistry.createClient(deployment)) {
            return registry.findOwnerWallet(ownerKey)
                    .orElseThrow(() -> new UserInputException(
                            "public_key=" + ownerKey + " owns no wallet; a key that an owner has added needs --key"))
                    .accountId();
        } catch (RegistryException e) {
            throw new UserInputException(e.getMessage() + "; pass the account id as --key", e);
        }
    }
}
