package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.RevocationList;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.AttributeKey;
import io.netty.util.ReferenceCountUtil;
import java.security.cert.X509Certificate;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** Closes a connection once the certificate of its client is revoked. */
@SuppressWarnings("FutureReturnValueIgnored") // Closing a channel cannot usefully fail.
final class RevocationHandler extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<RevocationList> REVOCATIONS = AttributeKey.valueOf("revocations");

    private final RevocationList revocations;
    private @Nullable X509Certificate peerCertificate;

    /** {@code tls} must have passed through {@link #attachRevocations}. */
    RevocationHandler(SslContext tls) {
        revocations = getRevocations(tls);
    }

    static RevocationList getRevocations(SslContext tls) {
        return tls.attributes().attr(REVOCATIONS).get();
    }

    static SslContext attachRevocations(SslContext tls, RevocationList revocations) {
        tls.attributes().attr(REVOCATIONS).set(revocations);
        return tls;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
            SSLSession session =
                    context.pipeline().get(SslHandler.class).engine().getSession();
            try {
                peerCertificate = (X509Certificate) session.getPeerCertificates()[0];
                checkCertificate(context, peerCertificate);
            } catch (SSLPeerUnverifiedException _) {
                // An anonymous client has no certificate.
            }
        }
        context.fireUserEventTriggered(event);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (peerCertificate != null && revocations.isRevoked(peerCertificate)) {
            ReferenceCountUtil.release(message);
            context.close();
        } else {
            context.fireChannelRead(message);
        }
    }

    private void checkCertificate(ChannelHandlerContext context, X509Certificate certificate) {
        if (revocations.isRevoked(certificate)) {
            context.close();
        } else if (context.channel().isOpen()) {
            revocations.startRefresh();
            context.executor()
                    .schedule(
                            () -> checkCertificate(context, certificate),
                            RevocationList.CHECK_PERIOD_MS,
                            TimeUnit.MILLISECONDS);
        }
    }
}
