package com.lucerna.exchange.transport;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.channels.NotYetConnectedException;
import org.slf4j.LoggerFactory;

/** The TCP settings of a connection. The constants are those of Linux, in {@code tcp(7)}. */
final class SocketOptions {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_USER_TIMEOUT = 18;
    private static final int TCP_KEEPIDLE = 4;
    private static final int TCP_KEEPINTVL = 5;
    private static final int INTERNAL_KEEPALIVE_S = 3;
    private static final int INTERNAL_USER_TIMEOUT_MS = 15_000;

    private SocketOptions() {}

    static void configureConnection(Socket socket, LinkKind kind) throws IOException {
        socket.setTcpNoDelay(true);
        if (kind == LinkKind.INTERNAL) {
            // Ends the links of a host that lost power. Client sessions have their own heartbeats.
            socket.setKeepAlive(true);
            socket.setIntOpt(IPPROTO_TCP, TCP_KEEPIDLE, INTERNAL_KEEPALIVE_S);
            socket.setIntOpt(IPPROTO_TCP, TCP_KEEPINTVL, INTERNAL_KEEPALIVE_S);
            socket.setIntOpt(IPPROTO_TCP, TCP_USER_TIMEOUT, INTERNAL_USER_TIMEOUT_MS);
        }
    }

    /** Makes reads return what has arrived and then the end of the stream. */
    static void shutDownInput(Socket socket) {
        try {
            socket.shutdown(/* read= */ true, /* write= */ false);
        } catch (IOException | NotYetConnectedException e) {
            LoggerFactory.getLogger(SocketOptions.class).trace("the connection is already closed", e);
        }
    }
}
