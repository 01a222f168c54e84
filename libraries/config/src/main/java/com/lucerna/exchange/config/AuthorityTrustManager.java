package com.lucerna.exchange.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Accepts the certificates that the exchange's authority has issued and has not revoked. Its source is {@code ca.pem}:
 * the authority's certificate, followed by an X.509 revocation list once there has been a revocation.
 */
public final class AuthorityTrustManager implements X509TrustManager {
    public static final String REVOCATION_LIST_START = "-----BEGIN X509 CRL-----";

    private final X509TrustManager chainValidator;
    private final Set<BigInteger> revokedSerialNumbers;
    private final @Nullable PinnedKeys pinnedKeys;

    /** The server certificates that the authority was found to have issued. Only their expiry can change that verdict. */
    private final Set<ServerCertificate> validatedServers = ConcurrentHashMap.newKeySet();

    private record ServerCertificate(X509Certificate certificate, String authType) {}

    private AuthorityTrustManager(
            X509TrustManager chainValidator, Set<BigInteger> revokedSerialNumbers, @Nullable PinnedKeys pinnedKeys) {
        this.pinnedKeys = pinnedKeys;
        this.chainValidator = chainValidator;
        this.revokedSerialNumbers = revokedSerialNumbers;
    }

    /** Returns the trust manager of a server or the administrator, which also enforces the {@link PinnedKeys}. */
    public static AuthorityTrustManager load(Deployment deployment) {
        AuthorityTrustManager authority = load(deployment.getAuthorityCertificateFile());
        return new AuthorityTrustManager(
                authority.chainValidator, authority.revokedSerialNumbers, PinnedKeys.fromDeployment(deployment));
    }

    public static AuthorityTrustManager load(Path authorityFile) {
        try {
            return parse(Files.readString(authorityFile));
        } catch (IOException | UserInputException e) {
            throw new UserInputException("cannot load the authority certificate " + authorityFile + ": " + e, e);
        }
    }

    public static AuthorityTrustManager parse(String authorityText) {
        try {
            var parser = CertificateFactory.getInstance("X.509");
            Certificate authority = parser.generateCertificate(openText(authorityText));
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            store.setCertificateEntry("authority", authority);
            var validators = TrustManagerFactory.getInstance("PKIX");
            validators.init(store);
            int listIndex = authorityText.indexOf(REVOCATION_LIST_START);
            Set<? extends X509CRLEntry> entries = Set.of();
            if (listIndex >= 0) {
                var list = (X509CRL) parser.generateCRL(openText(authorityText.substring(listIndex)));
                list.verify(authority.getPublicKey());
                entries = Objects.requireNonNullElse(list.getRevokedCertificates(), entries);
            }
            return new AuthorityTrustManager(
                    (X509TrustManager) validators.getTrustManagers()[0],
                    entries.stream().map(X509CRLEntry::getSerialNumber).collect(Collectors.toUnmodifiableSet()),
                    null);
        } catch (IOException | GeneralSecurityException e) {
            throw new UserInputException(
                    "invalid TLS certificate or revocation list of the authority: " + e.getMessage(), e);
        }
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
        if (revokedSerialNumbers.contains(certificate.getSerialNumber())) {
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
