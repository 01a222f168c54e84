package com.lucerna.exchange.transport;

import com.lucerna.exchange.transport.fairness.RoundRobinExecutor;
import com.lucerna.exchange.transport.tls.LinkBuffers;
import com.lucerna.exchange.transport.tls.TlsRecordLayer;
import io.netty.channel.unix.Socket;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The process's threads that open and close connections, so that neither occupies an agent that has work. */
final class ConnectionThreads {
    // Each holds at most one task for each socket, which bounds its queue. They are separate so that a burst of clients
    // cannot delay the link to a new leader.
    private static final RoundRobinExecutor CLIENT_EXECUTOR = new RoundRobinExecutor(createPool("tls-client-", 2));
    private static final RoundRobinExecutor INTERNAL_EXECUTOR = new RoundRobinExecutor(createPool("tls-internal-", 4));

    /** Separate, so that descriptors and peers do not wait behind handshakes. Its one thread owns the buffers. */
    private static final Executor CLOSING_EXECUTOR = createPool("tls-close-", 1);

    private static final LinkBuffers CLOSING_BUFFERS = new LinkBuffers();

    /** A longer queue of client handshakes is a storm. Ordinary churn stays far below it. */
    private static final int MAX_WAITING_STEP_COUNT = 8;

    private ConnectionThreads() {}

    /**
     * Runs one step of a client handshake, about 0.2 ms, if the pool is behind, and returns whether it did. An idle polling thread calls
     * it: its CPU is free, whereas a storm saturates the shared ones and so delays every safepoint (journal/overload.md).
     */
    static boolean tryRunHandshakeStep() {
        return CLIENT_EXECUTOR.tryRunExcessTask(MAX_WAITING_STEP_COUNT);
    }

    /** Takes over a client link's socket, which is in no network any more, and closes it. */
    static void closeConnection(Socket socket, TlsRecordLayer records, boolean canWrite) {
        EpollNetwork.SOCKET_COUNT.incrementAndGet();
        CLOSING_EXECUTOR.execute(() -> {
            records.setBuffers(CLOSING_BUFFERS);
            if (canWrite) {
                records.sendClosingAlert();
            }
            Selectable.closeQuietly(socket);
            EpollNetwork.SOCKET_COUNT.decrementAndGet();
            records.release();
        });
    }

    static RoundRobinExecutor getExecutor(LinkKind kind) {
        return kind == LinkKind.CLIENT ? CLIENT_EXECUTOR : INTERNAL_EXECUTOR;
    }

    private static Executor createPool(String threadPrefix, int maxThreadCount) {
        int threadCount = Math.clamp(Processors.COUNT / 4, 1, maxThreadCount);
        // Unlike the default queue, this one takes no lock.
        return new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedTransferQueue<>(),
                Thread.ofPlatform().name(threadPrefix, 0).daemon().factory());
    }
}
