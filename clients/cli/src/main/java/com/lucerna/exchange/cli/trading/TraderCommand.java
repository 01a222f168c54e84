package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.protocol.ApiKey;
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
        String secret = System.getenv(SECRET_VARIABLE);
        return secret == null || secret.isBlank() ? super.loadApiKey(deployment) : new ApiKey(keyId, secret.strip());
    }
}
