package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.TomlFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.transport.certificate.CertificateAuthority;
import java.nio.file.Path;

/**
 * The contents of {@code NAME.pub}, which a host hands to the administrator.
 *
 * @param signingKey an operator's Ed25519 key in hexadecimal; empty for another server
 * @param encryptionKey what {@link SealedSecrets} encrypts to
 */
public record PublicKeys(int formatVersion, String node, String tlsKey, String signingKey, String encryptionKey) {
    public PublicKeys {
        ConfigChecks.checkRange("format_version", formatVersion, 1, Deployment.FORMAT_VERSION);
        CertificateAuthority.TlsKey.decodePublicKey(tlsKey);
        ConfigChecks.checkPattern(
                "signing_key", signingKey, Node.parseName(node).kind() == Node.Kind.OPERATOR ? "[0-9a-f]{64}" : "");
        ConfigChecks.checkPattern("encryption_key", encryptionKey, "[0-9a-f]{64}");
    }

    public static Path getFile(Path directory, Node node) {
        return directory.resolve(node.getName() + ".pub");
    }

    static PublicKeys readKeys(Path file, Node node) {
        PublicKeys keys = TomlFiles.read(file, PublicKeys.class);
        if (!keys.node().equals(node.getName())) {
            throw new UserInputException(file + " has node=" + keys.node() + ", expected=" + node.getName());
        }
        return keys;
    }
}
