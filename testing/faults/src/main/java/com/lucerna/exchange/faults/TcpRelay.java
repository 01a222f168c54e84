package com.lucerna.exchange.faults;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.agrona.CloseHelper;

/** Forwards TCP connections to one address, with a delay. While it is blocked nothing passes, not even a close. */
final class TcpRelay implements AutoCloseable {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int MAX_DELAYED_CHUNKS = 4_096;
    private static final long BLOCKED_POLL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** An empty chunk marks the end of the stream. */
    private record Chunk(ByteBuffer bytes, long dueNs) {}

    private interface BlockingTask {
        void run() throws IOException, InterruptedException;
    }

    private final ServerSocket listener;
    private final InetSocketAddress target;
    private final long delayNs;
    private final BooleanSupplier isBlocked;

    TcpRelay(InetSocketAddress target, Duration delay, BooleanSupplier isBlocked) {
        this.target = target;
        this.delayNs = delay.toNanos();
        this.isBlocked = isBlocked;
        try {
            listener = new ServerSocket(0, 0, target.getAddress());
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        startThread(this::acceptConnections, listener);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    private void acceptConnections() throws IOException {
        while (!listener.isClosed()) {
            Socket client = listener.accept();
            var server = new Socket();
            startThread(
                    () -> {
                        server.connect(target);
                        startThread(() -> forwardBytes(server, client), client, server);
                        forwardBytes(client, server);
                    },
                    client,
                    server);
        }
    }

    private void forwardBytes(Socket source, Socket destination) throws IOException, InterruptedException {
        destination.setTcpNoDelay(true);
        byte[] buffer = new byte[CHUNK_BYTES];
        if (delayNs == 0) {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                waitUntilUnblocked();
                destination.getOutputStream().write(buffer, 0, length);
            }
            return;
        }
        BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_DELAYED_CHUNKS);
        startThread(() -> {
            try {
                for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
                    chunks.put(new Chunk(ByteBuffer.wrap(Arrays.copyOf(buffer, length)), System.nanoTime() + delayNs));
                }
            } finally {
                chunks.put(new Chunk(ByteBuffer.allocate(0), 0));
            }
        });
        for (Chunk chunk = chunks.take(); chunk.bytes().hasRemaining(); chunk = chunks.take()) {
            while (System.nanoTime() - chunk.dueNs() < 0) {
                LockSupport.parkNanos(chunk.dueNs() - System.nanoTime());
            }
            waitUntilUnblocked();
            destination
                    .getOutputStream()
                    .write(
                            chunk.bytes().array(),
                            chunk.bytes().arrayOffset(),
                            chunk.bytes().remaining());
        }
    }

    private void waitUntilUnblocked() {
        while (isBlocked.getAsBoolean()) {
            LockSupport.parkNanos(BLOCKED_POLL_NS);
        }
    }

    /** Runs {@code task} until it ends or a socket fails, and then closes {@code resources}. */
    private void startThread(BlockingTask task, Closeable... resources) {
        Thread.ofPlatform().name("relay-" + target.getPort()).daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | InterruptedException exception) {
                // The peers learn of it from the close.
            }
            waitUntilUnblocked();
            CloseHelper.quietCloseAll(resources);
        });
    }

    @Override
    public void close() {
        CloseHelper.quietClose(listener);
    }
}
