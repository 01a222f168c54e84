package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;

/** Generates a server's private keys on its own host. */
public final class HostKeys {
    private HostKeys() {}

    /**
     * Generates a TLS key, unless one still awaits its certificate, and an operator's signing key, unless it has one. An
     * installed TLS key stays in use until a bundle certifies the new one.
     */
    public static PublicKeys generateKeys(Path deploymentDirectory, Node node) {
        KeyDirectory keys = KeyDirectory.resolveDirectory(deploymentDirectory, node.getName());
        if (Files.exists(keys.getPendingTlsKeyFile())) {
            return PublicKeys.readKeys(keys.getPublicKeysFile(), node);
        }
        var tlsKey = CertificateAuthority.TlsKey.generateKey();
        var publicKeys = new PublicKeys(
                Deployment.FORMAT_VERSION,
                node.getName(),
                tlsKey.publicKey(),
                node.kind() == Node.Kind.OPERATOR ? prepareSigningKey(deploymentDirectory, node, keys) : "",
                SealedSecrets.deriveEncryptionKey(tlsKey.privateKey()));
        TomlFiles.write(keys.getPublicKeysFile(), publicKeys);
        SecretFiles.createPrivateFile(keys.getPendingTlsKeyFile(), tlsKey.privateKey());
        return publicKeys;
    }

    /**
     * Returns the counterpart of {@link KeyDirectory#getNewOperatorMarker} outside {@code keys/}. A backup of the keys restores only that
     * one, so this one proves that the signing key was generated in this directory and has never voted.
     */
    static Path getOriginMarker(Path deploymentDirectory, Node node) {
        return deploymentDirectory.resolve(node.getName() + ".log-not-created");
    }

    private static String prepareSigningKey(Path deploymentDirectory, Node node, KeyDirectory keys) {
        if (!Files.exists(keys.getSigningKeyFile())) {
            for (Path marker : List.of(keys.getNewOperatorMarker(), getOriginMarker(deploymentDirectory, node))) {
                DurableFiles.replaceFile(
                        marker,
                        "'lucerna host install' creates this operator's first log.\n",
                        DurableFiles.Access.PUBLIC);
            }
            SecretFiles.writeSecret(
                    keys.getSigningKeyFile(),
                    SigningKey.generateKey(new SecureRandom()).getSeed());
        }
        return new SigningKey(SecretFiles.readSecret(keys.getSigningKeyFile()))
                .getVerifyingKey()
                .toString();
    }
}
