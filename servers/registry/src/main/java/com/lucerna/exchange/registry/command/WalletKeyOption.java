package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.WalletKey;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The source of an account's wallet key. */
final class WalletKeyOption {
    @Option(
            names = "--wallet-key",
            paramLabel = "FILE",
            description = "From 'lucerna wallet --export-key'. Default: derived from the administrator's keys.")
    private @Nullable Path keyFile;

    WalletKey loadKey(Supplier<Deployment> loadDeployment, int accountId) {
        return keyFile == null
                ? DeploymentIdentities.loadWalletKey(loadDeployment.get(), accountId)
                : new WalletKey(accountId, new Digest(SecretFiles.readSecret(keyFile)));
    }
}
