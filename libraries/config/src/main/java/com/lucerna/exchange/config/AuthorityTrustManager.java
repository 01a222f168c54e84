package com.lucerna.exchange.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the certificates that the exchange's authority has issued and has not revoked. Its source is {@code ca.pem}:
 * the authority's certificate, followed by an X.509 revocation list once there has been a revocation. Each handshake
 * reads that list again.
 */
public final class AuthorityTrustManager implements X509TrustManager {
    public static final String REVOCATION_LIST_START = "-----BEGIN X509 CRL-----";

    private final X509TrustManager chainValidator;
    private final RevocationList revocations;
    private final @Nullable PinnedKeys pinnedKeys;

    /** The server certificates that the authority was found to have issued. Only their expiry can change that verdict. */
    private final Set<ServerCertificate> validatedServers = ConcurrentHashMap.newKeySet();

    private record ServerCertificate(X509Certificate certificate, String authType) {}

    private AuthorityTrustManager(
            X509TrustManager chainValidator, RevocationList revocations, @Nullable PinnedKeys pinnedKeys) {
        this.pinnedKeys = pinnedKeys;
        this.chainValidator = chainValidator;
        this.revocations = revocations;
    }

    /** Returns the trust manager of a server or the administrator, which also enforces the manifest and the {@link PinnedKeys}. */
    public static AuthorityTrustManager load(Deployment deployment) {
        return load(
                deployment.getAuthorityCertificateFile(),
                new ManifestReloader(deployment),
                PinnedKeys.fromDeployment(deployment));
    }

    public static AuthorityTrustManager load(Path authorityFile) {
        return load(authorityFile, null, null);
    }

    private static AuthorityTrustManager load(
            Path authorityFile, @Nullable ManifestReloader manifestReloader, @Nullable PinnedKeys pinnedKeys) {
        try {
            return parse(Files.readString(authorityFile), authorityFile, manifestReloader, pinnedKeys);
        } catch (IOException | UserInputException e) {
            throw new UserInputException("cannot load the authority certificate " + authorityFile + ": " + e, e);
        }
    }

    public static AuthorityTrustManager parse(String authorityText) {
        return parse(authorityText, null, null, null);
    }

    private static AuthorityTrustManager parse(
            String authorityText,
            @Nullable Path authorityFile,
            @Nullable ManifestReloader manifestReloader,
            @Nullable PinnedKeys pinnedKeys) {
        try {
            var parser = CertificateFactory.getInstance("X.509");
            Certificate authority = parser.generateCertificate(openText(authorityText));
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            store.setCertificateEntry("authority", authority);
            var validators = TrustManagerFactory.getInstance("PKIX");
            validators.init(store);
            return new AuthorityTrustManager(
                    (X509TrustManager) validators.getTrustManagers()[0],
                    new RevocationList(authority.getPublicKey(), authorityText, authorityFile, manifestReloader),
                    pinnedKeys);
        } catch (IOException | GeneralSecurityException e) {
            throw new UserInputException(
                    "invalid TLS certificate or revocation list of the authority: " + e.getMessage(), e);
        }
    }

    public RevocationList getRevocations() {
        return revocations;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        chainValidator.checkClientTrusted(chain, authType);
        checkRevocationAndPin(chain[0]);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        if (chain.length == 1 && validatedServers.contains(new ServerCertificate(chain[0], authType))) {
            chain[0].checkValidity();
        } else {
            chainValidator.checkServerTrusted(chain, authType);
            if (chain.length == 1) {
                validatedServers.add(new ServerCertificate(chain[0], authType));
            }
        }
        checkRevocationAndPin(chain[0]);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return chainValidator.getAcceptedIssuers();
    }

    private void checkRevocationAndPin(X509Certificate certificate) throws CertificateException {
        revocations.refreshEntries();
        if (revocations.isRevoked(certificate)) {
            throw new CertificateException("the certificate is revoked: subject="
                    + certificate.getSubjectX500Principal().getName() + " serialNumber="
                    + certificate.getSerialNumber().toString(16));
        }
        if (pinnedKeys != null) {
            pinnedKeys.checkCertificate(certificate);
        }
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(US_ASCII));
    }
}
