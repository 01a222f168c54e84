package com.lucerna.exchange.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentManifest;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.config.UserInputException;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The authority that a process trusts and the certificate that it presents. Thread-safe; share one per process. */
public final class TlsCredentials {
    private record Usage(
            LinkKind kind, boolean isServer, @Nullable Long historyId) {}

    private final AuthorityTrustManager trustManager;
    private final @Nullable PemCertificate identity;
    private final @Nullable HistoryBinding historyBinding;
    private final Map<Usage, SslContext> contexts = new ConcurrentHashMap<>();

    /** Creates credentials from PEM text. Without {@code identity} they can only open {@link LinkKind#CLIENT} links. */
    public TlsCredentials(String authorityCertificate, @Nullable PemCertificate identity) {
        this(AuthorityTrustManager.parse(authorityCertificate), identity, null);
    }

    private TlsCredentials(
            AuthorityTrustManager trustManager,
            @Nullable PemCertificate identity,
            @Nullable HistoryBinding historyBinding) {
        checkPlatform();
        this.trustManager = trustManager;
        this.identity = identity;
        this.historyBinding = historyBinding;
        // Reports a malformed file now, and loads the native library before any agent runs.
        prepareContext(identity == null ? LinkKind.CLIENT : LinkKind.INTERNAL, /* isServer= */ false);
    }

    private static void checkPlatform() {
        Throwable cause = Epoll.isAvailable() ? OpenSsl.unavailabilityCause() : Epoll.unavailabilityCause();
        if (cause != null) {
            throw new UserInputException(
                    "cannot load the native network libraries, which need Linux on x86-64 and an executable java.io.tmpdir: os.name="
                            + System.getProperty("os.name") + " os.arch=" + System.getProperty("os.arch") + " cause="
                            + cause,
                    cause);
        }
    }

    /** Loads the credentials of a server or of the administrator. */
    public static TlsCredentials load(Deployment deployment, String nodeName) {
        return new TlsCredentials(
                AuthorityTrustManager.load(deployment),
                PemCertificate.load(deployment.getCertificateFile(nodeName), deployment.getTlsKeyFile(nodeName)),
                null);
    }

    /** Loads the credentials of a client, which only verifies gateways. */
    public static TlsCredentials loadAuthority(Path authorityCertificateFile) {
        return new TlsCredentials(AuthorityTrustManager.load(authorityCertificateFile), null, null);
    }

    /** Returns these credentials with {@code binding} applied to every {@link LinkKind#INTERNAL} link. */
    public TlsCredentials bindHistory(HistoryBinding binding) {
        return new TlsCredentials(trustManager, identity, binding);
    }

    /** Throws if the finished handshake of {@code engine} shows that {@code peer} has another history. */
    void checkHistory(PeerIdentity peer, SSLEngine engine) throws SSLException {
        if (historyBinding != null) {
            historyBinding.checkPeer(peer, engine.getApplicationProtocol());
        }
    }

    /** Reads a server's manifest file, and returns the latest manifest. No network delivers a further frame of a peer that it revokes. */
    public DeploymentManifest reloadManifest() {
        getRevocations().refreshEntries();
        return getManifest();
    }

    /** Returns the result of a server's last reload, without blocking. */
    public DeploymentManifest getManifest() {
        return getRevocations().findManifest().orElseThrow();
    }

    /** Returns {@code address}, or the present address of the server that has moved from there. */
    InetSocketAddress forwardAddress(InetSocketAddress address) {
        return getRevocations()
                .findManifest()
                .map(manifest -> manifest.forwardHost(address.getHostString(), address.getPort()))
                .filter(host -> !host.equals(address.getHostString()))
                .map(host -> InetSocketAddress.createUnresolved(host, address.getPort()))
                .orElse(address);
    }

    RevocationList getRevocations() {
        return trustManager.getRevocations();
    }

    /** Returns the context of a server that presents its certificate to anonymous clients. */
    public SslContext getServerContext() {
        return prepareContext(LinkKind.CLIENT, /* isServer= */ true);
    }

    SSLEngine createEngine(LinkKind kind, boolean isServer) {
        return prepareContext(kind, isServer).newEngine(UnpooledByteBufAllocator.DEFAULT);
    }

    SslContext prepareContext(LinkKind kind, boolean isServer) {
        Long historyId = historyBinding != null && kind == LinkKind.INTERNAL ? historyBinding.getHistoryId() : null;
        return contexts.computeIfAbsent(new Usage(kind, isServer, historyId), this::createContext);
    }

    private SslContext createContext(Usage usage) {
        try {
            return createBuilder(usage)
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols(SslProtocols.TLS_v1_3)
                    // By default a server deflates its certificate in each handshake, for a tenth of its time.
                    .option(
                            OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                            OpenSslCertificateCompressionConfig.newBuilder().build())
                    .applicationProtocolConfig(
                            usage.historyId() == null ? null : HistoryBinding.createProtocolConfig(usage.historyId()))
                    .trustManager(trustManager)
                    .build();
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserInputException("invalid TLS certificate or key: " + e.getMessage(), e);
        }
    }

    private SslContextBuilder createBuilder(Usage usage) {
        boolean isMutual = usage.kind() == LinkKind.INTERNAL;
        // A peer is identified by the role in its certificate, not by a host name.
        SslContextBuilder clientBuilder = SslContextBuilder.forClient().endpointIdentificationAlgorithm(null);
        if (!usage.isServer() && !isMutual) {
            // The default, a hybrid with ML-KEM, costs each handshake 60% more CPU time (journal/overload.md).
            return clientBuilder.option(OpenSslContextOption.GROUPS, new String[] {"x25519"});
        }
        if (identity == null) {
            throw new IllegalStateException("a certificate is required for " + usage);
        }
        InputStream certificate = openText(identity.certificate());
        InputStream privateKey = openText(identity.privateKey());
        return usage.isServer()
                ? SslContextBuilder.forServer(certificate, privateKey)
                        .clientAuth(isMutual ? ClientAuth.REQUIRE : ClientAuth.NONE)
                : clientBuilder.keyManager(certificate, privateKey);
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(US_ASCII));
    }
}
