package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.security.auth.x500.X500Principal;

/** Checks a server's certificate at its start, so that a wrong file is named there and not in its peers' handshakes. */
public final class CertificateCheck {
    private CertificateCheck() {}

    /** Throws unless the exchange's authority issued the certificate of {@code nodeName} to {@code expected}. */
    public static void checkCertificate(Deployment deployment, String nodeName, PeerIdentity expected) {
        Path file = deployment.getCertificateFile(nodeName);
        Path authorityFile = deployment.getAuthorityCertificateFile();
        X509Certificate certificate = readCertificate(file);
        try {
            certificate.verify(readCertificate(authorityFile).getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new UserInputException(file + " was not issued by the authority in " + authorityFile, e);
        }
        X500Principal expectedSubject = CertificateSubjects.createSubject(expected);
        if (!certificate.getSubjectX500Principal().equals(expectedSubject)) {
            throw new UserInputException(
                    file + " has subject " + certificate.getSubjectX500Principal() + ", expected " + expectedSubject);
        }
    }

    private static X509Certificate readCertificate(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        } catch (IOException | CertificateException e) {
            throw new UserInputException("cannot read the certificate " + file + ": " + e, e);
        }
    }
}
