package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.AuthorityTrustManager;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.RevocationList;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.transport.netty.EventLoops;
import com.lucerna.exchange.transport.netty.ServerChannels;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import javax.net.ssl.SSLException;

/** Serves a {@link Registry} as JSON over HTTPS. A client's certificate is optional. */
public final class RegistryServer implements AutoCloseable {
    private static final int MAX_CONNECTIONS = 4_096;
    private static final int THREAD_COUNT = 2;

    private final EventLoopGroup eventLoops = EventLoops.createLoops("registry", THREAD_COUNT);
    private final RequestScheduler scheduler = new RequestScheduler();
    private final InetSocketAddress boundAddress;
    private final RevocationList revocations;

    public RegistryServer(StoredRegistry stored, InetSocketAddress address, SslContext tls) {
        this(new ReplicaRoutes(stored), address, tls, new UploadBudget());
    }

    RegistryServer(Routes routes, InetSocketAddress address, SslContext tls, UploadBudget uploads) {
        revocations = RevocationHandler.getRevocations(tls);
        var connections = new SourceQuota<Channel>(MAX_CONNECTIONS);
        try {
            boundAddress = (InetSocketAddress) ServerChannels.bindServer(
                            eventLoops,
                            eventLoops,
                            "the registry's port",
                            address,
                            connections,
                            (channel, source) -> channel.pipeline()
                                    .addLast(
                                            tls.newHandler(channel.alloc()),
                                            new RevocationHandler(tls),
                                            new HttpServerCodec(),
                                            new HttpServerKeepAliveHandler(),
                                            new HttpServerExpectContinueHandler(),
                                            new RequestHandler(routes, scheduler, connections, uploads, source)))
                    .localAddress();
        } catch (UserInputException e) {
            close();
            throw e;
        }
    }

    public static SslContext createTlsContext(Deployment deployment, String nodeName) {
        return createTlsContext(
                deployment.getCertificateFile(nodeName),
                deployment.getTlsKeyFile(nodeName),
                AuthorityTrustManager.load(deployment));
    }

    static SslContext createTlsContext(Path certificateFile, Path keyFile, AuthorityTrustManager trustManager) {
        try {
            SslContext tls = SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile())
                    .sslProvider(SslProvider.OPENSSL)
                    .trustManager(trustManager)
                    .clientAuth(ClientAuth.OPTIONAL)
                    .build();
            return RevocationHandler.attachRevocations(tls, trustManager.getRevocations());
        } catch (SSLException | IllegalArgumentException e) {
            throw new UserInputException("cannot load the registry's TLS key: " + e.getMessage(), e);
        }
    }

    long reloadManifestVersion() {
        revocations.refreshEntries();
        return revocations.findManifest().orElseThrow().getVersion();
    }

    public InetSocketAddress getAddress() {
        return boundAddress;
    }

    @Override
    public void close() {
        EventLoops.stopLoops(eventLoops);
        scheduler.close();
    }
}
