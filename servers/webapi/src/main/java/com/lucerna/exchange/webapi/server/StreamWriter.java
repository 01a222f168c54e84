package com.lucerna.exchange.webapi.server;

import com.lucerna.exchange.webapi.stream.FrameBuffer;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Visits the connections of one thread once a tick, and has each write its new events. A write costs about as much as 100 events in it,
 * so the tick grows with the time that the visits take (journal/web-streams.md). Used only on that thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timers end with the thread.
final class StreamWriter {
    private static final long MIN_TICK_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Visits that take longer than this follow each other without a pause. */
    private static final long MAX_TICK_NS = TimeUnit.MILLISECONDS.toNanos(80);

    /** Below the longest tick, the visits take a quarter of the thread's time. */
    private static final int TICK_TO_BUSY_RATIO = 4;

    /** After this time the thread serves its sockets and the user data streams. */
    private static final long MAX_RUN_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int VISITS_PER_CLOCK_READ = 8;

    private final EventExecutor loop;
    private final List<StreamCursors> connections = new ArrayList<>();
    private final FrameBuffer buffer = new FrameBuffer(2 * StreamCursors.WRITE_BYTES);
    private boolean hasClosedConnection;
    private long tickStartNs;
    private int nextIndex;

    StreamWriter(EventExecutor loop) {
        this.loop = loop;
    }

    /** Visits {@code connection} until it closes. */
    void addConnection(StreamCursors connection) {
        if (connections.isEmpty()) {
            loop.execute(this::startTick);
        }
        connections.add(connection);
    }

    FrameBuffer getClearedBuffer() {
        buffer.clear();
        return buffer;
    }

    private void startTick() {
        tickStartNs = System.nanoTime();
        nextIndex = 0;
        visitConnections();
    }

    private void visitConnections() {
        long startNs = System.nanoTime();
        while (nextIndex < connections.size()) {
            StreamCursors connection = connections.get(nextIndex++);
            try {
                connection.writeEvents();
            } catch (RuntimeException failure) {
                connection.failConnection(failure);
            }
            hasClosedConnection |= connection.isClosed();
            if (nextIndex % VISITS_PER_CLOCK_READ == 0 && System.nanoTime() - startNs >= MAX_RUN_NS) {
                loop.schedule(this::visitConnections, 0, TimeUnit.NANOSECONDS);
                return;
            }
        }
        if (hasClosedConnection) {
            hasClosedConnection = false;
            connections.removeIf(StreamCursors::isClosed);
        }
        if (!connections.isEmpty()) {
            long busyNs = System.nanoTime() - tickStartNs;
            long tickNs = Math.clamp(TICK_TO_BUSY_RATIO * busyNs, MIN_TICK_NS, MAX_TICK_NS);
            loop.schedule(this::startTick, Math.max(0, tickNs - busyNs), TimeUnit.NANOSECONDS);
        }
    }
}
