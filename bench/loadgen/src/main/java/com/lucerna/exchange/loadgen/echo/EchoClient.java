package com.lucerna.exchange.loadgen.echo;

import com.lucerna.exchange.loadgen.result.Histograms;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** Sends messages through an echo chain at a fixed rate, open loop, and times them from their scheduled send. */
public final class EchoClient {
    private static final int REPLY_TIMEOUT_MS = 10_000;

    private EchoClient() {}

    /** Returns the latencies in microseconds. A message without a reply has an infinite one. */
    public static Histogram measureLatency(InetSocketAddress firstHop, int messagesPerSecond, long messageCount)
            throws IOException {
        Histogram latency = Histograms.createHistogram();
        try (Socket socket = EchoServer.connectSocket(firstHop)) {
            socket.setSoTimeout(REPLY_TIMEOUT_MS);
            long startNs = System.nanoTime();
            long intervalNs = TimeUnit.SECONDS.toNanos(1) / messagesPerSecond;
            Thread.ofPlatform().daemon().start(() -> sendMessages(socket, startNs, intervalNs, messageCount));
            ByteBuffer reply = ByteBuffer.allocate(EchoServer.MESSAGE_BYTES);
            while (latency.getTotalCount() < messageCount && EchoServer.readMessage(socket, reply.array())) {
                latency.recordValue(Math.max(0, System.nanoTime() - startNs - reply.getLong(0) * intervalNs) / 1_000);
            }
        } catch (SocketTimeoutException _) {
            // The remaining messages are counted below.
        }
        if (latency.getTotalCount() < messageCount) {
            latency.recordValueWithCount(Histograms.INFINITE_US, messageCount - latency.getTotalCount());
        }
        return latency;
    }

    private static void sendMessages(Socket socket, long startNs, long intervalNs, long messageCount) {
        ByteBuffer message = ByteBuffer.allocate(EchoServer.MESSAGE_BYTES);
        try {
            for (long sequence = 1; sequence <= messageCount; sequence++) {
                long dueNs = startNs + sequence * intervalNs;
                while (dueNs - System.nanoTime() > 0) {
                    LockSupport.parkNanos(dueNs - System.nanoTime());
                }
                message.putLong(0, sequence);
                socket.getOutputStream().write(message.array());
            }
        } catch (IOException _) {
            // The reader sees the same failure.
        }
    }
}
