package com.lucerna.exchange.transport;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import io.netty.channel.unix.NativeInetAddress;
import io.netty.channel.unix.Socket;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket. */
final class Acceptor extends Selectable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
    /** Bounds the time that a burst of connections takes from established links in one duty cycle. */
    private static final int MAX_ACCEPTS_PER_POLL = 4;

    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long WARNING_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    /** Netty stores a length byte, an IPv6 address, a scope and a port. */
    private static final int PEER_ADDRESS_BYTES = 26;

    private final InetSocketAddress address;
    private final LinkKind kind;
    private final LinkListener listener;
    private final byte[] peerAddress = new byte[PEER_ADDRESS_BYTES];
    private boolean isClosed;
    private boolean isWarningSuppressed;

    Acceptor(EpollNetwork network, InetSocketAddress address, LinkKind kind, LinkListener listener) {
        super(network);
        this.address = address;
        this.kind = kind;
        this.listener = listener;
    }

    void bind() {
        if (address.isUnresolved()) {
            throw new UserInputException("cannot listen on address=" + address + ": the host name is unknown");
        }
        try {
            Socket socket = SocketOptions.createSocket();
            attachSocket(socket);
            socket.setReuseAddress(true);
            socket.setReusePort(kind == LinkKind.CLIENT);
            socket.bind(address);
            socket.listen(NetUtil.SOMAXCONN);
        } catch (IOException e) {
            closeSocket();
            throw new UserInputException("cannot listen on address=" + address + ": " + e.getMessage(), e);
        }
        setInterest(READABLE);
    }

    @Override
    void process(int events) {
        try {
            for (int count = 0; count < MAX_ACCEPTS_PER_POLL && !isClosed; count++) {

                int descriptor = getSocket().accept(peerAddress);
                if (descriptor < 0) {
                    return;
                }
                if (EpollNetwork.hasSpareDescriptors()) {
                    admitSocket(new Socket(descriptor));
                } else {
                    refuseSocket(new Socket(descriptor));
                }
            }
        } catch (IOException e) {
            pause(e.toString());
        }
    }

    /** In the backlog, a client would wait for its timeout instead of trying another server. The socket took a reserved descriptor. */
    private void refuseSocket(Socket socket) {
        closeQuietly(socket);
        if (!isWarningSuppressed) {
            LOGGER.warn("refusing connections, because the limit of open files is reached: address={}", address);
            isWarningSuppressed = true;
            network.addTimer(WARNING_INTERVAL_NS, () -> isWarningSuppressed = false);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void admitSocket(Socket socket) {
        var link = new TlsLink(network, kind, listener, /* isServer= */ true);
        InetAddress peer =
                NativeInetAddress.address(peerAddress, 1, peerAddress[0]).getAddress();
        // With the kind in the source, a host's clients cannot crowd out its servers.
        Object source = List.of(kind, SourceQuota.getSource(peer));
        TlsLink evicted = network.anonymousLinks.addItem(source, link);
        if (evicted == link) {
            closeQuietly(socket);
            return;
        }
        if (evicted != null) {
            evicted.network.submit(evicted::evict);
        }
        link.accept(socket, source);
    }

    @Override
    void abort() {
        close();
    }

    @Override
    public void close() {
        isClosed = true;
        closeSocket();
    }

    /** Leaves connections in the backlog for a while; level-triggered epoll would otherwise report them without end. */
    private void pause(String reason) {
        LOGGER.warn("not accepting connections: address={} reason={}", address, reason);
        setInterest(0);
        network.addTimer(RETRY_DELAY_NS, () -> setInterest(READABLE));
    }
}
