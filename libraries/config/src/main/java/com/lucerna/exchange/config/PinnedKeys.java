package com.lucerna.exchange.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.Optional;

/**
 * The TLS public keys that certificates of operators and the registry's replicas must have. The authority can sign a
 * certificate with any subject, but not one with a private key that it never held. A file's name is the subject's common
 * name, and its content is the base64 of the X.509 key. A subject without a file is not pinned.
 */
public record PinnedKeys(Path directory) {
    public static final String DIRECTORY_NAME = "pinned-keys";
    public static final String NAME_PATTERN = "(operator|registry)-[0-9]+-[0-9]+";

    /** An upgrade from release b9a7f895 can have left the pin of this replica in a file of its own. */
    private static final String SECOND_REPLICA_NAME = "registry-0-1";

    public static PinnedKeys fromDeployment(Deployment deployment) {
        return new PinnedKeys(deployment.directory().resolve(DIRECTORY_NAME));
    }

    public static String encodeKey(PublicKey key) {
        return Base64.getEncoder().encodeToString(key.getEncoded());
    }

    /** Pins the key of {@code certificate} if its subject is an operator or a replica of the registry. */
    public void updatePin(X509Certificate certificate) {
        String commonName = certificate.getSubjectX500Principal().getName().substring("CN=".length());
        if (commonName.matches(NAME_PATTERN)) {
            DurableFiles.replaceFile(
                    selectFile(commonName), encodeKey(certificate.getPublicKey()) + "\n", DurableFiles.Access.PUBLIC);
        }
    }

    public Path selectFile(String commonName) {
        return commonName.equals(SECOND_REPLICA_NAME) && Files.exists(getReplicaFile())
                ? getReplicaFile()
                : directory.resolve(commonName);
    }

    private Path getReplicaFile() {
        return directory.resolve(SECOND_REPLICA_NAME + ".replica");
    }

    public Optional<String> findKey(String commonName) {
        try {
            return Optional.of(Files.readString(selectFile(commonName)).strip());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UserInputException("cannot read " + selectFile(commonName) + ": " + e, e);
        }
    }

    /** Reads the pin at each handshake, so a replaced key needs no restart of its peers. */
    void checkCertificate(X509Certificate certificate) throws CertificateException {
        String subject = certificate.getSubjectX500Principal().getName();
        // With a leading zero, a subject would name the same server and another file.
        if (!subject.matches("CN=[a-z]+(-(0|[1-9][0-9]*)){2}")) {
            throw new CertificateException("the certificate has the invalid subject=" + subject);
        }
        String key = encodeKey(certificate.getPublicKey());
        if (!findKey(subject.substring("CN=".length())).orElse(key).equals(key)) {
            throw new CertificateException("the key of subject=" + subject + " differs from the one in " + directory);
        }
    }
}
