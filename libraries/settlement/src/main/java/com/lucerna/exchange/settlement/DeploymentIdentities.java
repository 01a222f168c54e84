package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.ClusterMember;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.SecretFingerprints;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Reads keys and cluster descriptions from a deployment directory. */
public final class DeploymentIdentities {
    private DeploymentIdentities() {}

    public static ClusterDescription describeCluster(ClusterConfig cluster) {
        List<ClusterMember> members = new ArrayList<>();
        for (ClusterConfig.OperatorConfig operator : cluster.operators()) {
            members.add(new ClusterMember(
                    members.size(),
                    VerifyingKey.fromString(operator.publicKey()),
                    operator.host(),
                    operator.peerPort(),
                    operator.orderPort(),
                    operator.feedPort(),
                    operator.snapshotPort(),
                    operator.statusPort()));
        }
        return new ClusterDescription(cluster.generation(), members);
    }

    public static SigningKey loadSigningKey(Deployment deployment, String nodeName) {
        return new SigningKey(SecretFiles.readSecret(deployment.getSigningKeyFile(nodeName)));
    }

    /** Reads a trader's private key. */
    public static SigningKey readPrivateKey(Path file) {
        try {
            return SigningKey.fromPem(Files.readString(file));
        } catch (IOException | IllegalArgumentException e) {
            throw new UserInputException("cannot read the private key in file=" + file + ": " + e, e);
        }
    }

    /** Returns the registry's or the administrator's copy of the secret file that wallet keys derive from. */
    public static Path getWalletSecretFile(Deployment deployment, String nodeName) {
        return deployment.getKeyDirectory(nodeName).resolve("wallet-master.key");
    }

    /** Derives an account's wallet key from the administrator's copy of the wallet master secret. */
    public static WalletKey loadWalletKey(Deployment deployment, int accountId) {
        Path secretFile = getWalletSecretFile(deployment, Deployment.ADMINISTRATOR_NAME);
        return WalletKey.deriveKey(
                SecretFingerprints.forWalletSecret(deployment).readSecret(secretFile), accountId);
    }
}
