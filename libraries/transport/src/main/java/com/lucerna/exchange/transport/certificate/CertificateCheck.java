package com.lucerna.exchange.transport.certificate;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.CertificateSubjects;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.PemCertificate;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.security.auth.x500.X500Principal;

/** Checks a server's certificate at its start, so that a wrong file is named there and not in its peers' handshakes. */
public final class CertificateCheck {
    private CertificateCheck() {}

    /** Throws unless the exchange's authority issued the certificate of {@code nodeName} to {@code expected}, and the manifest lets it start. */
    public static void checkCertificate(Deployment deployment, String nodeName, PeerIdentity expected) {
        deployment.loadManifest().checkStartable(nodeName);
        ManifestFile.checkOwnExport(deployment, nodeName);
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
        checkPrivateKey(deployment.getTlsKeyFile(nodeName), certificate);
    }

    private static void checkPrivateKey(Path keyFile, X509Certificate certificate) {
        try {
            byte[] encodedKey = Base64.getMimeDecoder()
                    .decode(PemCertificate.readText(keyFile).replaceAll("-----[A-Z ]+-----", ""));
            Signature signature = Signature.getInstance(certificate.getSigAlgName());
            signature.initSign(KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(encodedKey)));
            byte[] signatureOfEmptyMessage = signature.sign();
            signature.initVerify(certificate.getPublicKey());
            if (!signature.verify(signatureOfEmptyMessage)) {
                throw new UserInputException(keyFile + " is not the key of the certificate beside it");
            }
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new UserInputException(keyFile + " is not a valid key for its certificate", e);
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
