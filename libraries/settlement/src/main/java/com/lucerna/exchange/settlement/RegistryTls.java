package com.lucerna.exchange.settlement;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.security.auth.x500.X500Principal;

/** The TLS settings of the registry's clients. They accept only a registry's certificate from the exchange's authority. */
public final class RegistryTls {

    private static final char[] NO_PASSWORD = {};

    /** An {@link SSLContext} does not reveal its trust manager. */
    private static final Map<SSLContext, RevocationList> REVOCATIONS_BY_CONTEXT =
            Collections.synchronizedMap(new WeakHashMap<>());

    private RegistryTls() {}

    /** Returns whether the authority of a context from this class has revoked {@code certificate} by now. */
    static boolean isRevoked(SSLContext context, X509Certificate certificate) {
        RevocationList revocations = REVOCATIONS_BY_CONTEXT.get(context);
        if (revocations == null) {
            return false;
        }
        revocations.refreshEntries();
        return revocations.isRevoked(certificate);
    }

    /** Returns the context of an anonymous client. All files are in PEM encoding. */
    public static SSLContext createClientContext(Path authorityFile) {
        return createContext(
                AuthorityTrustManager.load(authorityFile),
                listSubjects(RegistryReplicas.REPLICATED_COUNT),
                new KeyManager[0]);
    }

    /** Returns the context of a client that presents a certificate. */
    public static SSLContext createClientContext(Path authorityFile, Path certificateFile, Path keyFile) {
        return createContext(
                AuthorityTrustManager.load(authorityFile),
                listSubjects(RegistryReplicas.REPLICATED_COUNT),
                loadKeyManagers(certificateFile, keyFile));
    }

    /** Returns the subjects of the certificates of the first {@code replicaCount} replicas. */
    public static List<X500Principal> listSubjects(int replicaCount) {
        return IntStream.range(0, replicaCount)
                .mapToObj(id -> new X500Principal("CN=registry-0-" + id))
                .toList();
    }

    /** Returns the context of an anonymous client of the replicas in {@code deployment}. */
    public static SSLContext createClientContext(Deployment deployment) {
        return createContext(
                AuthorityTrustManager.load(deployment),
                listSubjects(RegistryReplicas.listReplicas(deployment).size()),
                new KeyManager[0]);
    }

    /** Returns the context of an anonymous client of the server whose certificate has {@code serverSubject}. */
    public static SSLContext createClientContext(Deployment deployment, X500Principal serverSubject) {
        return createContext(AuthorityTrustManager.load(deployment), List.of(serverSubject), new KeyManager[0]);
    }

    /** Returns the context in which {@code nodeName} connects to the replicas in {@code deployment}. */
    public static SSLContext createClientContext(Deployment deployment, String nodeName) {
        return createContext(
                AuthorityTrustManager.load(deployment),
                listSubjects(RegistryReplicas.listReplicas(deployment).size()),
                loadKeyManagers(deployment.getCertificateFile(nodeName), deployment.getTlsKeyFile(nodeName)));
    }

    private static KeyManager[] loadKeyManagers(Path certificateFile, Path keyFile) {
        try {

            KeyStore store = createStore();
            store.setKeyEntry(
                    "client", SecretFiles.parsePrivateKey(Files.readString(keyFile)), NO_PASSWORD, new Certificate[] {
                        readCertificate(certificateFile)
                    });
            var keyManagers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            keyManagers.init(store, NO_PASSWORD);
            return keyManagers.getKeyManagers();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new UserInputException("cannot load " + certificateFile + " with " + keyFile + ": " + e, e);
        }
    }

    private static SSLContext createContext(
            AuthorityTrustManager authority, List<X500Principal> serverSubjects, KeyManager[] keyManagers) {
        try {
            var trustManager = new RegistryTrustManager(authority, serverSubjects);
            SSLContext context = SSLContext.getInstance("TLSv1.3");
            context.init(keyManagers, new TrustManager[] {trustManager}, null);
            REVOCATIONS_BY_CONTEXT.put(context, authority.getRevocations());
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create a TLS 1.3 context", e);
        }
    }

    /** The store stays in memory. PKCS #12 would spend 10,000 iterations on encrypting the key. */
    private static KeyStore createStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static Certificate readCertificate(Path file) throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }
}
