package com.lucerna.exchange.settlement;

import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The TLS settings of the registry's clients. */
public final class RegistryTls {
    private RegistryTls() {}

    /** Returns a context that trusts only the authority in the PEM file {@code authorityFile}. */
    public static SSLContext createClientContext(Path authorityFile) {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
            trustStore.load(null, null);
            trustStore.setCertificateEntry(
                    "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
            var trustManagers = TrustManagerFactory.getInstance("PKIX");
            trustManagers.init(trustStore);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(null, trustManagers.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new UserInputException("cannot load the authority certificate " + authorityFile + ": " + e, e);
        }
    }
}
