package com.lucerna.exchange.transport;

import com.lucerna.exchange.transport.fairness.RoundRobinExecutor;
import com.lucerna.exchange.transport.tls.LinkBuffers;
import io.netty.channel.unix.Socket;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS handshake of one link. Its steps run on the {@link ConnectionThreads}.
 * A step never blocks, and owns the socket and this object until it completes.
 */
final class TlsHandshake {
    private static final int SCRATCH_BYTES = 2 * LinkBuffers.MAX_RECORD_BYTES;
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(
            () -> new Scratch(ByteBuffer.allocateDirect(SCRATCH_BYTES), ByteBuffer.allocateDirect(SCRATCH_BYTES)));

    private record Scratch(ByteBuffer input, ByteBuffer output) {}

    private interface Step {
        void run() throws IOException;
    }

    private final TlsCredentials credentials;
    private final Socket socket;
    private final Object source;
    private final LinkKind kind;
    private final boolean isServer;
    private final ByteArrayOutputStream earlyPlaintext = new ByteArrayOutputStream(0);
    private @Nullable SSLEngine engine;
    private byte[] unreadCiphertext = new byte[0];
    private @Nullable PeerIdentity peer;
    private @Nullable X509Certificate peerCertificate;
    private @Nullable String failure;
    private boolean hasSentMessage;
    private volatile boolean isCancelled;

    /** The steps of handshakes with different values of {@code source} take turns. */
    TlsHandshake(TlsCredentials credentials, Socket socket, Object source, LinkKind kind, boolean isServer) {
        this.credentials = credentials;
        this.socket = socket;
        this.source = source;
        this.kind = kind;
        this.isServer = isServer;
    }

    /** Starts the socket's connection to {@code address}, then calls {@code onComplete} on the same thread. */
    void startConnecting(InetSocketAddress address, Runnable onComplete) {
        ConnectionThreads.getExecutor(kind)
                .submitTask(
                        source,
                        () -> runStep(() -> socket.connect(address), "cannot connect to " + address, onComplete));
    }

    /** Advances as far as the received bytes allow, then calls {@code onComplete} on the same thread. */
    void startStep(Runnable onComplete) {
        RoundRobinExecutor executor = ConnectionThreads.getExecutor(kind);
        Runnable task = () -> runStep(this::advance, "TLS handshake failed", onComplete);
        if (hasSentMessage) {
            // The peer's answer completes the handshake, whose work a timeout behind new handshakes would waste.
            hasSentMessage = false;
            executor.submitFirstTask(source, task);
        } else {
            executor.submitTask(source, task);
        }
    }

    /** Makes a step that still waits for a thread do nothing. */
    void cancelSteps() {
        isCancelled = true;
    }

    private void runStep(Step step, String failurePrefix, Runnable onComplete) {
        try {
            if (!isCancelled) {
                step.run();
            }
        } catch (IOException | RuntimeException e) {
            failure = failurePrefix + ": "
                    + (e.getCause() instanceof CertificateException rejection ? rejection : e).getMessage();
        } finally {
            onComplete.run();
        }
    }

    @Nullable
    String getFailure() {
        return failure;
    }

    /** Returns the authenticated peer, or null until the handshake has finished. */
    @Nullable
    PeerIdentity getPeer() {
        return peer;
    }

    /** Returns the certificate of the authenticated peer, or null if it has presented none. */
    @Nullable
    X509Certificate getPeerCertificate() {
        return peerCertificate;
    }

    SSLEngine getEngine() {
        if (engine == null) {
            engine = credentials.createEngine(kind, isServer);
        }
        return engine;
    }

    /** Returns the bytes that arrived after the last handshake message. */
    byte[] getUnreadCiphertext() {
        return unreadCiphertext;
    }

    /** Returns the application data that the engine decrypted in the call that finished the handshake. */
    byte[] getEarlyPlaintext() {
        return earlyPlaintext.toByteArray();
    }

    void releaseEngine() {
        ReferenceCountUtil.release(engine);
        engine = null;
    }

    private void advance() throws IOException {
        Scratch scratch = SCRATCH.get();
        ByteBuffer input = scratch.input().clear().put(unreadCiphertext);
        int readBytes = socket.recv(input, input.position(), input.limit());
        if (readBytes < 0) {
            throw new EOFException("the peer closed the connection");
        }
        input.limit(input.position() + readBytes).position(0);
        boolean isFirstStep = engine == null;
        SSLEngine activeEngine = getEngine();
        if (isFirstStep) {
            activeEngine.beginHandshake();
        }
        try {
            if (exchangeMessages(activeEngine, input, scratch.output())) {
                peer = identifyPeer(activeEngine);
            }
        } catch (SSLException e) {
            sendAlert(activeEngine, scratch.output(), e);
            throw e;
        }
        unreadCiphertext = copyRemaining(input);
    }

    private static byte[] copyRemaining(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return bytes;
    }

    /** Returns true once the handshake has finished, and false if it needs more input. */
    private boolean exchangeMessages(SSLEngine activeEngine, ByteBuffer input, ByteBuffer output) throws IOException {
        HandshakeStatus status = activeEngine.getHandshakeStatus();
        while (status != HandshakeStatus.FINISHED && status != HandshakeStatus.NOT_HANDSHAKING) {
            if (status == HandshakeStatus.NEED_TASK) {
                for (Runnable task; (task = activeEngine.getDelegatedTask()) != null; ) {
                    task.run();
                }
                status = activeEngine.getHandshakeStatus();
                continue;
            }
            SSLEngineResult result = status == HandshakeStatus.NEED_WRAP
                    ? wrapAndSend(activeEngine, output)
                    : activeEngine.unwrap(input, output.clear());
            if (result.getStatus() == SSLEngineResult.Status.CLOSED
                    || result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW) {
                throw new SSLException("unexpected engine status=" + result.getStatus());
            }
            if (status != HandshakeStatus.NEED_WRAP) {
                earlyPlaintext.writeBytes(copyRemaining(output.flip()));
            }
            if (status != HandshakeStatus.NEED_WRAP
                    && result.getHandshakeStatus() == status
                    && result.bytesConsumed() == 0) {
                return false;
            }
            status = result.getHandshakeStatus();
        }
        return true;
    }

    private SSLEngineResult wrapAndSend(SSLEngine activeEngine, ByteBuffer output) throws IOException {
        SSLEngineResult result = activeEngine.wrap(ByteBuffer.allocate(0), output.clear());
        int length = output.position();
        hasSentMessage |= length > 0;
        // A handshake is a few kilobytes, which the empty buffer of a new socket always accepts.
        if (length > 0 && socket.send(output, 0, length) != length) {
            throw new IOException("the socket did not accept a handshake message: length=" + length);
        }
        return result;
    }

    /** Tells the peer why it was rejected. */
    private void sendAlert(SSLEngine activeEngine, ByteBuffer output, SSLException cause) {
        try {
            wrapAndSend(activeEngine, output);
        } catch (IOException e) {
            cause.addSuppressed(e);
        }
    }

    private PeerIdentity identifyPeer(SSLEngine activeEngine) throws SSLException {
        if (isServer && kind == LinkKind.CLIENT) {
            return PeerIdentity.ANONYMOUS;
        }
        var certificate = (X509Certificate) activeEngine.getSession().getPeerCertificates()[0];
        PeerIdentity identity = CertificateSubjects.parseSubject(certificate.getSubjectX500Principal());
        if (kind == LinkKind.CLIENT && identity.role() != PeerIdentity.Role.GATEWAY) {
            throw new SSLException("expected role=GATEWAY, but the certificate has role=" + identity.role());
        }
        credentials.checkHistory(identity, activeEngine);
        peerCertificate = certificate;
        return identity;
    }
}
