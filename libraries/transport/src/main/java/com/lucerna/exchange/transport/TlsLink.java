package com.lucerna.exchange.transport;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.transport.tls.ByteQueue;
import com.lucerna.exchange.transport.tls.LinkBuffers;
import com.lucerna.exchange.transport.tls.TlsRecordLayer;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteOrder;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection of an {@link EpollNetwork}: its life cycle and its framing. Netty reports some socket errors as unchecked
 * exceptions; like the checked ones they end only this link.
 */
final class TlsLink extends Selectable implements Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsLink.class);
    private static final int FRAME_HEADER_BYTES = Integer.BYTES;
    /** Bounds what one client can make a gateway process in one duty cycle. */
    private static final int CLIENT_READ_BYTES = 64 << 10;

    /** A read of this size shows that the link carries much of its thread's traffic. */
    private static final int BUSY_READ_BYTES = 8 << 10;

    /** Senders apply their own, lower limits. This one stops a sender that has none from exhausting the memory. */
    private static final int MAX_QUEUED_BYTES = 128 << 20;

    private enum State {
        CONNECTING,
        HANDSHAKING,
        OPEN,
        /** The socket is still to be passed to {@link #successor}. */
        TRANSFERRING,
        /** The socket is still to be released and {@code onClose} to be delivered. */
        CLOSING,
        CLOSED
    }

    private final LinkKind kind;
    private final LinkListener listener;
    private final boolean isServer;
    private final int maxFrameBytes;
    private final LinkBuffers buffers;
    private final WritePacer pacer;
    private State state = State.CONNECTING;
    private String closeReason = "";
    /** Whether the listener knows this link, and so is owed an {@code onClose}. */
    private boolean isAnnounced;

    private @Nullable TlsHandshake handshake;
    /** Non-null during a handshake step. Whichever of the step and {@link #abort} sets it second cleans up. */
    private @Nullable AtomicBoolean runningStep;

    private @Nullable TlsRecordLayer records;
    private PeerIdentity peer = PeerIdentity.ANONYMOUS;
    private @Nullable X509Certificate peerCertificate;
    private @Nullable Object attachment;
    private @Nullable TlsLink successor;
    private @Nullable ByteQueue undeliveredInput;
    /** The queue of the frame that the listener is handling. */
    private @Nullable ByteQueue deliveredInput;

    private @Nullable ByteQueue output;
    private boolean isReadEnabled = true;
    private boolean isReadPending;

    private boolean isSocketFull;
    private boolean isFlushDeferred;
    private boolean hasWriteFailed;
    private boolean isAnonymous;
    private boolean isReset;

    TlsLink(EpollNetwork network, LinkKind kind, LinkListener listener, boolean isServer) {
        super(network);
        this.kind = kind;
        this.listener = listener;
        this.isServer = isServer;
        this.maxFrameBytes = isServer ? kind.getMaxFrameBytesToServer() : kind.getMaxFrameBytesToClient();
        this.buffers = network.getBuffers();
        this.pacer = new WritePacer(System::nanoTime, () -> network.roundTripReader.apply(getSocket()));
    }

    void accept(Socket socket, Object source) {
        isAnonymous = true;
        try {
            initializeSocket(socket, source);
            state = State.HANDSHAKING;
            setInterest(READABLE);
        } catch (IOException | RuntimeException e) {
            beginClose(e.toString());
        }
    }

    void connect(CompletableFuture<InetSocketAddress> resolution) {
        isAnnounced = true;
        if (state != State.CONNECTING) {
            return;
        }
        if (!resolution.isDone()) {
            var _ = resolution.whenComplete((_, _) -> network.submit(() -> connect(resolution)));
        } else if (resolution.isCompletedExceptionally()) {
            beginClose(
                    "cannot resolve the host name: " + resolution.exceptionNow().getMessage());
        } else {
            InetSocketAddress address = resolution.resultNow();
            network.connectWindow.addLink(this, address, () -> connectSocket(address));
        }
    }

    private void connectSocket(InetSocketAddress address) {
        if (state != State.CONNECTING || network.isClosed()) {
            return;
        }
        try {
            initializeSocket(SocketOptions.createSocket(), address);
            startHandshakeStep((step, onComplete) -> step.startConnecting(address, onComplete));
        } catch (IOException | RuntimeException e) {
            beginClose("cannot connect to " + address + ": " + e.getMessage());
        }
    }

    @Override
    public void send(DirectBuffer buffer, int offset, int length) {
        ByteQueue queue = acquireOutput();
        if (queue != null) {
            queue.appendFrame(buffer, offset, length);
        }
    }

    @Override
    public void sendFrames(DirectBuffer buffer, int offset, int length) {
        ByteQueue queue = acquireOutput();
        if (queue != null) {
            queue.appendBytes(buffer, offset, length);
        }
    }

    /** Returns the output queue, or null if the link accepts no more output. */
    private @Nullable ByteQueue acquireOutput() {
        if (state != State.OPEN || hasWriteFailed) {
            return null;
        }
        if (output == null) {
            output = buffers.acquireQueue();
        } else if (output.getSize() > MAX_QUEUED_BYTES) {
            beginClose("the peer does not read: queuedBytes=" + output.getSize());
            return null;
        }
        return output;
    }

    @Override
    public boolean transferTo(Network target, LinkListener targetListener) {
        if (state != State.OPEN || !(target.getSocketNetwork() instanceof EpollNetwork targetNetwork)) {
            return false;
        }
        successor = new TlsLink(targetNetwork, kind, targetListener, isServer);
        // The caller may be inside the delivery of a frame, which still uses the input queue.
        state = State.TRANSFERRING;
        schedule();
        return true;
    }

    private void finishTransfer(TlsLink next) {
        state = State.CLOSED;
        Socket socket = getSocket();
        detachSocket();
        next.records = records;
        next.undeliveredInput = undeliveredInput;
        next.output = output;
        next.peer = peer;
        next.peerCertificate = peerCertificate;
        next.attachment = attachment;
        records = null;
        undeliveredInput = null;
        output = null;
        releaseResources();
        next.network.submit(() -> next.adoptSocket(socket));
    }

    private void adoptSocket(Socket socket) {
        attachSocket(socket);
        requireNonNull(records).setBuffers(buffers);
        writeOutput();
        announceOpen();
    }

    private void announceOpen() {
        state = State.OPEN;
        isAnnounced = true;
        scheduleRead();
        listener.onOpen(this);
        if (peerCertificate != null) {
            network.startRevocationChecks();
            closeIfRevoked();
        }
    }

    @Override
    public void flush() {
        if (output == null || isSocketFull || state != State.OPEN) {
            return;
        }
        if (pacer.tryStartWrite(output.getSize())) {
            writeOutput();
        } else if (!isFlushDeferred) {
            isFlushDeferred = true;
            network.deferFlush(this, pacer.getDueNs());
        }
    }

    void runDeferredFlush() {
        isFlushDeferred = false;
        flush();
    }

    private void flushImmediately() {
        if (output != null && !isSocketFull && state == State.OPEN) {
            writeOutput();
        }
    }

    @Override
    public long getQueuedBytes() {
        return (output == null ? 0L : output.getSize()) + (records == null ? 0 : records.getUnsentBytes());
    }

    @Override
    public void setReadEnabled(boolean isEnabled) {
        if (isEnabled && !isReadEnabled && state == State.OPEN) {
            scheduleRead();
        }
        // The epoll interest is withdrawn only if input arrives meanwhile, which saves two system calls otherwise.
        isReadEnabled = isEnabled;
    }

    @Override
    public boolean isOpen() {
        return state == State.OPEN;
    }

    @Override
    public PeerIdentity getPeer() {
        return peer;
    }

    @Override
    public void markAuthenticated() {
        leaveAnonymousQuota();
    }

    /** The quota has a lock, which the thread of an authenticated link never needs to take. */
    private void leaveAnonymousQuota() {
        if (isAnonymous) {
            isAnonymous = false;
            network.anonymousLinks.removeItem(this);
        }
    }

    void closeIfRevoked() {
        if (peerCertificate != null && network.getCredentials().getRevocations().isRevoked(peerCertificate)) {
            beginClose("the certificate is revoked: peer=" + peer);
        }
    }

    void evict() {
        beginClose("it is not authenticated, and a connection from another address needs its room");
    }

    @Override
    public void setAttachment(@Nullable Object attachment) {
        this.attachment = attachment;
    }

    @Override
    public @Nullable Object getAttachment() {
        return attachment;
    }

    @Override
    public void close() {
        flushImmediately();
        beginClose("closed locally");
    }

    @Override
    public void resetConnection() {
        if (state == State.OPEN) {
            try {
                getSocket().setSoLinger(0);
                isReset = true;
            } catch (IOException e) {
                LOGGER.debug("cannot set SO_LINGER", e);
            }
        }
        beginClose("reset locally");
    }

    @Override
    void process(int events) {
        if (runningStep != null) {
            return;
        }
        switch (state) {
            case CONNECTING -> finishConnect();
            case HANDSHAKING -> startHandshakeStep(TlsHandshake::startStep);
            case OPEN -> transferData(events);
            case TRANSFERRING -> finishTransfer(requireNonNull(successor));
            case CLOSING -> finishClose();
            case CLOSED -> {}
        }
    }

    @Override
    void transferSpeculatively() {
        if (state == State.OPEN && isReadEnabled) {
            transferData(READABLE | WRITABLE);
        }
    }

    @Override
    void abort() {
        flushImmediately();
        state = State.CLOSED;
        if (runningStep == null || runningStep.getAndSet(true)) {
            releaseResources();
        } else {
            leaveAnonymousQuota();
            detachSocket();
        }
    }

    private void initializeSocket(Socket socket, Object source) throws IOException {
        attachSocket(socket);
        handshake = new TlsHandshake(network.getCredentials(), socket, source, kind, isServer);
        SocketOptions.configureConnection(socket, kind);
        int timeoutMs = kind.getHandshakeTimeoutMs();
        network.addTimer(TimeUnit.MILLISECONDS.toNanos(timeoutMs), () -> {
            if (state == State.CONNECTING || state == State.HANDSHAKING) {
                beginClose("the connection was not established within timeoutMs=" + timeoutMs);
            }
        });
    }

    private void finishConnect() {
        try {
            if (getSocket().finishConnect()) {
                state = State.HANDSHAKING;
                startHandshakeStep(TlsHandshake::startStep);
            }
        } catch (IOException | RuntimeException e) {
            beginClose("cannot connect: " + e.getMessage());
        }
    }

    private void startHandshakeStep(BiConsumer<TlsHandshake, Runnable> starter) {
        TlsHandshake step = requireNonNull(handshake);
        Socket socket = getSocket();
        var isSecondFinisher = new AtomicBoolean();
        runningStep = isSecondFinisher;
        setInterest(0);
        starter.accept(step, () -> {
            if (isSecondFinisher.getAndSet(true)) {
                step.releaseEngine();
                closeQuietly(socket);
            } else {
                network.submit(() -> finishHandshakeStep(step));
            }
        });
    }

    private void finishHandshakeStep(TlsHandshake step) {
        runningStep = null;
        String failure = step.getFailure();
        PeerIdentity authenticatedPeer = step.getPeer();
        if (state != State.CONNECTING && state != State.HANDSHAKING) {
            schedule();
        } else if (failure != null) {
            beginClose(failure);
        } else if (authenticatedPeer == null) {
            setInterest(state == State.CONNECTING ? WRITABLE : READABLE);
        } else {
            records = new TlsRecordLayer(
                    getSocket(), step.getEngine(), buffers, step.getUnreadCiphertext(), network.maxKeyBytes);
            undeliveredInput = buffers.saveBytes(step.getEarlyPlaintext());
            handshake = null;
            network.connectWindow.removeLink(this);
            peer = authenticatedPeer;
            peerCertificate = step.getPeerCertificate();
            if (kind == LinkKind.INTERNAL) {
                markAuthenticated();
            }
            announceOpen();
        }
    }

    private void transferData(int events) {
        if (isSocketFull && (events & (WRITABLE | FAILED)) != 0) {
            writeOutput();
        }
        if (!isReadEnabled) {
            setInterest(READABLE, false);
            if ((events & FAILED) != 0) {
                beginClose("the connection was reset");
            }
        } else if (isReadPending) {
            // Deliver what is buffered before reading more, so that pausing and resuming cannot grow the buffer.
            if (undeliveredInput != null) {
                deliverFrames(undeliveredInput);
            }
            if (isReadEnabled && state == State.OPEN) {
                isReadPending = false;
                setInterest(READABLE, true);
                readInput();
            }
        } else if ((events & (READABLE | FAILED)) != 0) {
            readInput();
        }
    }

    private void scheduleRead() {
        isReadPending = true;
        schedule();
    }

    private void readInput() {
        ByteQueue input = undeliveredInput != null ? undeliveredInput : buffers.plaintextInput;
        String endReason = null;
        try {
            int maxBytes = isServer && kind == LinkKind.CLIENT ? CLIENT_READ_BYTES : LinkBuffers.TRANSFER_BYTES;
            if (!requireNonNull(records).read(input, maxBytes)) {
                endReason = "the peer closed the connection";
            }
        } catch (IOException | RuntimeException e) {
            endReason = String.valueOf(e.getMessage());
        }
        // A gateway's requests all wait for its links to the operators, however little those carry.
        if (input.getSize() >= BUSY_READ_BYTES || (kind == LinkKind.INTERNAL && !isServer)) {
            network.readyQueue.markBusy(this);
        }
        try {
            deliverFrames(input);
        } finally {
            if (undeliveredInput == null) {
                undeliveredInput = buffers.saveRemainder(input);
            } else if (input.isEmpty()) {
                buffers.releaseQueue(input);
                undeliveredInput = null;
            }
        }
        if (endReason != null) {
            beginClose(endReason);
        }
    }

    private void deliverFrames(ByteQueue input) {
        DirectBuffer buffer = input.getBuffer();
        while (input.getSize() >= FRAME_HEADER_BYTES && isReadEnabled && state == State.OPEN) {
            int offset = input.getReadOffset();
            long frameBytes = Integer.toUnsignedLong(buffer.getInt(offset, ByteOrder.LITTLE_ENDIAN));
            if (frameBytes > maxFrameBytes) {
                listener.onOversizedFrame(this, frameBytes);
                flushImmediately();
                beginClose("frameBytes=" + frameBytes + " exceeds maxFrameBytes=" + maxFrameBytes);
                return;
            }
            int length = (int) frameBytes;
            if (input.getSize() - FRAME_HEADER_BYTES < length) {
                return;
            }
            input.consume(FRAME_HEADER_BYTES + length);
            deliveredInput = input;
            try {
                listener.onFrame(this, buffer, offset + FRAME_HEADER_BYTES, length);
            } catch (RuntimeException | Error failure) {
                // No epoll event announces the frames that remain in the input.
                scheduleRead();
                throw failure;
            } finally {
                deliveredInput = null;
            }
        }
    }

    @Override
    public int getFollowingBytes() {
        return deliveredInput != null && isReadEnabled && state == State.OPEN ? deliveredInput.getSize() : 0;
    }

    @Override
    public void skipFrames(int byteCount) {
        requireNonNull(deliveredInput).consume(byteCount);
    }

    private void writeOutput() {
        boolean isComplete = true;
        try {
            isComplete = requireNonNull(records).write(output);
        } catch (IOException | RuntimeException e) {
            // The peer may have sent its reason before it closed, so the link ends only once its input is read.
            hasWriteFailed = true;
            SocketOptions.shutDownInput(getSocket());
        }
        if (isComplete) {
            buffers.releaseQueue(output);
            output = null;
        }
        isSocketFull = !isComplete;
        setInterest(WRITABLE, isSocketFull);
        if (requireNonNull(records).isKeyExhausted()) {
            beginClose("the link must reconnect for new TLS keys");
        }
    }

    private void beginClose(String reason) {
        if (state != State.TRANSFERRING && state != State.CLOSING && state != State.CLOSED) {
            state = State.CLOSING;
            closeReason = reason;
            if (handshake != null) {
                handshake.cancelSteps();
            }
            schedule();
        }
    }

    private void finishClose() {
        state = State.CLOSED;
        if (kind == LinkKind.CLIENT && records != null && !isReset) {
            closeInBackground(records);
        }
        releaseResources();
        if (isAnnounced) {
            listener.onClose(this, closeReason);
        } else if (kind == LinkKind.INTERNAL && !HistoryBinding.isRefusal(closeReason)) {
            LOGGER.info("rejected an internal connection: reason={}", closeReason);
        }
    }

    /** A close costs as much as several frames, and thousands of clients can leave at once. */
    private void closeInBackground(TlsRecordLayer closedRecords) {
        Socket socket = getSocket();
        boolean canWrite = !hasWriteFailed;
        detachSocket();
        records = null;
        ConnectionThreads.closeConnection(socket, closedRecords, canWrite);
    }

    private void releaseResources() {
        network.connectWindow.removeLink(this);
        leaveAnonymousQuota();
        if (records != null && !hasWriteFailed && !isReset) {
            records.sendClosingAlert();
        }
        closeSocket();
        if (handshake != null) {
            handshake.releaseEngine();
            handshake = null;
        }
        if (records != null) {
            records.release();
            records = null;
        }
        buffers.releaseQueue(undeliveredInput);
        buffers.releaseQueue(output);
        undeliveredInput = null;
        output = null;
    }
}
