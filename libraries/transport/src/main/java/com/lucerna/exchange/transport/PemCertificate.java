package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.DurableFiles;
import com.lucerna.exchange.config.PinnedKeys;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** An X.509 certificate and its PKCS #8 private key, both in PEM encoding. */
public record PemCertificate(String certificate, String privateKey) {
    public static PemCertificate load(Path certificateFile, Path keyFile) {
        return new PemCertificate(readText(certificateFile), readText(keyFile));
    }

    /** Creates both files, which must not exist. Only the owner may read the key. */
    public void save(Path certificateFile, Path keyFile) {
        SecretFiles.createPrivateFile(keyFile, privateKey);
        DurableFiles.createFile(certificateFile, certificate, DurableFiles.Access.PUBLIC);
    }

    public static X509Certificate parseCertificate(String text) {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(text.getBytes(StandardCharsets.US_ASCII)));
        } catch (CertificateException e) {
            throw new UserInputException("invalid certificate: " + e.getMessage(), e);
        }
    }

    /** Returns the key of the certificate {@code text}, in the encoding of {@link PinnedKeys}. */
    public static String extractPublicKey(String text) {
        return PinnedKeys.encodeKey(parseCertificate(text).getPublicKey());
    }

    /** Returns whether the certificate is for the private key. */
    public boolean hasMatchingKey() {
        try {
            Signature algorithm = Signature.getInstance("SHA256withECDSA");
            algorithm.initSign(parsePrivateKey());
            byte[] signature = algorithm.sign();
            algorithm.initVerify(parseCertificate(certificate).getPublicKey());
            return algorithm.verify(signature);
        } catch (GeneralSecurityException | IllegalArgumentException _) {
            return false;
        }
    }

    public PrivateKey parsePrivateKey() throws GeneralSecurityException {
        return SecretFiles.parsePrivateKey(privateKey);
    }

    /** Leaves out the key, so that it cannot reach a log. */
    @Override
    public String toString() {
        return certificate;
    }

    public static String readText(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UserInputException("cannot read " + file + ": " + e, e);
        }
    }
}
