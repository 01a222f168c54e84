package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.WalletKey;
import java.nio.file.Path;

/**
 * What a registry is configured with.
 *
 * @param walletMasterSecret the secret that wallet keys derive from
 */
public record RegistryGenesis(
        String exchangeId,
        VerifyingKey administratorKey,
        ClusterDescription initialCluster,
        Digest walletMasterSecret,
        boolean isFaucetEnabled) {
    private static final int INITIAL_GENERATION = 1;

    public static RegistryGenesis loadGenesis(Deployment deployment, int replicaId) {
        Path secretFile = DeploymentIdentities.getWalletSecretFile(deployment, RegistryReplicas.getNodeName(replicaId));
        return new RegistryGenesis(
                deployment.exchange().exchangeId(),
                VerifyingKey.fromString(deployment.exchange().adminPublicKey()),
                DeploymentIdentities.describeCluster(deployment.loadCluster(INITIAL_GENERATION)),
                new Digest(SecretFingerprints.forWalletSecret(deployment).readSecret(secretFile)),
                deployment.exchange().registry().faucet());
    }

    public WalletKey deriveWalletKey(int accountId) {
        return WalletKey.deriveKey(walletMasterSecret.toBytes(), accountId);
    }

    void checkExchangeId(String requestedId) {
        if (!requestedId.equals(exchangeId)) {
            throw new RegistryRefusalException(
                    RefusalCode.WRONG_EXCHANGE, "exchangeId=" + requestedId + ", expected=" + exchangeId);
        }
    }

    @Override
    public String toString() {
        return "RegistryGenesis[exchangeId=" + exchangeId + "]";
    }
}
