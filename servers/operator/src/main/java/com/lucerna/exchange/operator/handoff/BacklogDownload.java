package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.transport.Network;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;

/**
 * Imports a long backlog as consecutive ranges of positions over several connections, because packet loss limits the rate
 * of each. It only saves time: after any failure it stops, and the {@link LogImporter}'s single stream continues.
 */
final class BacklogDownload {
    static final int CONNECTION_COUNT = 12;

    private static final long RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(3);

    private static final int INITIAL_MEAN_ENTRY_BYTES = 8 << 10;

    private final List<RangeConnection> connections;
    private final IntToLongFunction lastPositionBySourceId;
    private final int rangeBytes;

    /** The connections that have a range, in the order of their positions. */
    private final Deque<RangeConnection> ranges = new ArrayDeque<>();

    private long meanEntryBytes = INITIAL_MEAN_ENTRY_BYTES;
    private long retryNs;

    /**
     * Creates an idle download.
     *
     * @param lastPositionBySourceId returns the last position to request from an operator, or 0 to request none
     */
    BacklogDownload(
            List<RangeConnection> connections, IntToLongFunction lastPositionBySourceId, int windowBytes, long nowNs) {
        this.connections = connections;
        this.lastPositionBySourceId = lastPositionBySourceId;
        rangeBytes = windowBytes / 2;
        retryNs = nowNs;
    }

    /** Returns whether it has requested entries that are not appended yet. */
    boolean isActive() {
        return !ranges.isEmpty();
    }

    /** Keeps connections only while they are needed, since each pins the source's log. */
    void maintainConnections(Network network, long nextPosition, long nowNs) {
        for (RangeConnection connection : connections) {
            if (ranges.contains(connection) || hasBacklog(connection, nextPosition, nowNs)) {
                connection.maintainLink(network, nowNs);
            } else {
                connection.closeLink();
            }
        }
    }

    /** Gives each idle connection a range. {@code nextPosition} is that of the next entry to append. */
    void requestRanges(long nextPosition, long nowNs) {
        for (int i = 0; i < connections.size(); i++) {
            RangeConnection connection = connections.get(i);
            long firstPosition = isActive() ? ranges.getLast().getEndPosition() : nextPosition;
            if (connection.isIdle() && hasBacklog(connection, firstPosition, nowNs)) {
                connection.startRange(firstPosition, getRangeEntryCount(), meanEntryBytes, nowNs);
                ranges.add(connection);
            }
        }
    }

    /** Appends the next entries that have arrived, and returns a positive value if there were any. */
    int appendEntries(long nowNs) {
        RangeConnection first = ranges.getFirst();
        int workCount = first.appendEntries(nowNs);
        if (first.isRangeAppended()) {
            meanEntryBytes = first.getMeanEntryBytes();
            ranges.removeFirst().stopRange();
        } else if (first.hasFailed(nowNs)) {
            cancelDownload();
            retryNs = nowNs + RETRY_INTERVAL_NS;
        }
        return workCount;
    }

    void cancelDownload() {
        ranges.clear();
        connections.forEach(RangeConnection::closeLink);
    }

    private boolean hasBacklog(RangeConnection connection, long firstPosition, long nowNs) {
        return nowNs - retryNs >= 0
                && lastPositionBySourceId.applyAsLong(connection.getSourceId()) - firstPosition >= getRangeEntryCount();
    }

    private long getRangeEntryCount() {
        return Math.ceilDiv(rangeBytes, meanEntryBytes);
    }
}
