package com.lucerna.exchange.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.NotYetConnectedException;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** The TCP settings of a connection. The constants are those of Linux, in {@code tcp(7)}. */
final class SocketOptions {
    private static final int IPPROTO_TCP = 6;
    private static final int TCP_INFO = 11;
    private static final int TCP_CONGESTION = 13;
    private static final int TCP_USER_TIMEOUT = 18;
    private static final int TCP_KEEPIDLE = 4;
    private static final int TCP_KEEPINTVL = 5;
    private static final int INTERNAL_KEEPALIVE_S = 3;
    private static final int INTERNAL_USER_TIMEOUT_MS = 15_000;

    // Offsets in the kernel's struct tcp_info.
    private static final int TCPI_RTT_OFFSET = 68;
    private static final int TCPI_MIN_RTT_OFFSET = 148;

    private SocketOptions() {}

    /**
     * Creates a socket that does not use BBR, which is some systems' default. BBR paces a burst at the rate of the lull
     * before it, and shrinks the window to four segments for 200 ms in every 10 s. Reno is the one algorithm that any
     * user may choose. Accepted sockets inherit it.
     */
    static Socket createSocket() throws IOException {
        Socket socket = Socket.newSocketStream();
        try {
            socket.setRawOpt(IPPROTO_TCP, TCP_CONGESTION, ByteBuffer.wrap("reno".getBytes(US_ASCII)));
        } catch (IOException e) {
            socket.close();
            throw e;
        }
        return socket;
    }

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

    static RoundTripTimes readRoundTripTimes(Socket socket) {
        ByteBuffer info =
                ByteBuffer.allocate(TCPI_MIN_RTT_OFFSET + Integer.BYTES).order(ByteOrder.nativeOrder());
        try {
            socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read TCP_INFO", e);
        }
        return new RoundTripTimes(
                TimeUnit.MICROSECONDS.toNanos(info.getInt(TCPI_MIN_RTT_OFFSET)),
                TimeUnit.MICROSECONDS.toNanos(info.getInt(TCPI_RTT_OFFSET)));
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
