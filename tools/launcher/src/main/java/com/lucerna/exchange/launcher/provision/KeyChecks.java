package com.lucerna.exchange.launcher.provision;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.KeyDirectory;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.transport.PemCertificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;

/** Checks that a configuration names a server's own keys. */
public final class KeyChecks {
    private KeyChecks() {}

    /** Throws unless the peers in {@code deployment} accept {@code certificate}, and the signing key, as {@code node}'s. */
    public static void checkIdentity(Deployment deployment, Node node, String certificate, KeyDirectory keys) {
        X509Certificate parsed = PemCertificate.parseCertificate(certificate);
        try {
            AuthorityTrustManager.load(deployment).checkClientTrusted(new X509Certificate[] {parsed}, "EC");
        } catch (CertificateException e) {
            throw new UserInputException(
                    "the certificate of node=" + node.getName() + " is not accepted: " + e.getMessage(), e);
        }
        String subject = parsed.getSubjectX500Principal().getName();
        if (!subject.equals("CN=" + node.getIdentity().formatCommonName())) {
            throw new UserInputException("the certificate of node=" + node.getName() + " has subject=" + subject);
        }
        if (node.kind() == Node.Kind.OPERATOR
                && !new SigningKey(SecretFiles.readSecret(keys.getSigningKeyFile()))
                        .getVerifyingKey()
                        .toString()
                        .equals(deployment
                                .loadCluster(node.generation())
                                .getOperator(node.id())
                                .publicKey())) {
            throw new UserInputException("the cluster file's public_key of node=" + node.getName() + " is not that of "
                    + keys.getSigningKeyFile());
        }
    }
}
