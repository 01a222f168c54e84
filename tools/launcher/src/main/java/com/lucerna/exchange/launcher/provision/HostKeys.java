package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;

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
     * one. It names the generated key, and the inode and creation time of its counterpart, which no copy of the directory keeps.
     */
    static Path getOriginMarker(Path deploymentDirectory, Node node) {
        return deploymentDirectory.resolve(node.getName() + ".log-not-created");
    }

    /** Returns whether the signing key was generated in this directory, or a blank origin marker declares that it has never voted. */
    static boolean hasValidOriginMarker(Path deploymentDirectory, Node node) {
        KeyDirectory keys = KeyDirectory.resolveDirectory(deploymentDirectory, node.getName());
        return DurableFiles.readStateText(getOriginMarker(deploymentDirectory, node))
                .filter(text -> text.isBlank() || text.equals(describeOrigin(keys, readSigningKey(keys))))
                .isPresent();
    }

    /** Omits the device number, which a reboot can change, and the change time, which the installer's chown does. */
    private static String describeOrigin(KeyDirectory keys, SigningKey signingKey) {
        Path file = keys.getNewOperatorMarker();
        try {
            return "verifying_key=" + signingKey.getVerifyingKey() + " inode=" + Files.getAttribute(file, "unix:ino")
                    + " creation_time=" + Files.getAttribute(file, "creationTime") + "\n";
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot read the attributes of " + file, exception);
        }
    }

    private static SigningKey readSigningKey(KeyDirectory keys) {
        return new SigningKey(SecretFiles.readSecret(keys.getSigningKeyFile()));
    }

    private static String prepareSigningKey(Path deploymentDirectory, Node node, KeyDirectory keys) {
        if (!Files.exists(keys.getSigningKeyFile())) {
            SigningKey signingKey = SigningKey.generateKey(new SecureRandom());
            DurableFiles.replaceFile(
                    keys.getNewOperatorMarker(),
                    "'lucerna host install' creates this operator's first log.\n",
                    DurableFiles.Access.PUBLIC);
            DurableFiles.replaceFile(
                    getOriginMarker(deploymentDirectory, node),
                    describeOrigin(keys, signingKey),
                    DurableFiles.Access.PUBLIC);
            SecretFiles.writeSecret(keys.getSigningKeyFile(), signingKey.getSeed());
        }
        return readSigningKey(keys).getVerifyingKey().toString();
    }
}
