package com.lucerna.exchange.transport;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The sockets of a network that have work, in the order of their events. A poll serves a bounded number of them, so a thread
 * that has thousands still runs the rest of its duty cycle every few milliseconds (journal/overload.md).
 *
 * <p>A <b>round</b> serves the sockets that were ready at its start, and no epoll event is fetched until it ends. So that a
 * long round cannot limit the few links that carry most of the traffic, each of its polls also serves those.
 */
final class ReadyQueue {
    static final int MAX_SOCKETS_PER_POLL = 128;

    private static final int MAX_BUSY_SOCKET_COUNT = 32;

    private final ArrayDeque<Selectable> readySockets = new ArrayDeque<>();
    private final List<Selectable> busySockets = new ArrayList<>();
    private int remainingCount;
    private long roundNumber;

    void addSocket(Selectable socket) {
        readySockets.addLast(socket);
    }

    /** Serves {@code socket} in each poll of the present round and the next one that needs several. */
    void markBusy(Selectable socket) {
        socket.busyRoundNumber = roundNumber;
        if (busySockets.size() < MAX_BUSY_SOCKET_COUNT && !busySockets.contains(socket)) {
            busySockets.add(socket);
        }
    }

    void removeSocket(Selectable socket) {
        busySockets.remove(socket);
    }

    boolean isEmpty() {
        return readySockets.isEmpty();
    }

    boolean isInRound() {
        return remainingCount > 0;
    }

    /** Continues the present round or starts one, and returns the number of ready sockets that it served. */
    int serveSockets(EpollNetwork network) {
        if (isInRound()) {
            // Downward, because a socket may remove itself.
            for (int index = busySockets.size() - 1; index >= 0 && !network.isClosed(); index--) {
                busySockets.get(index).transferSpeculatively();
            }
        } else {
            remainingCount = readySockets.size();
            if (remainingCount > MAX_SOCKETS_PER_POLL) {
                busySockets.removeIf(socket -> socket.busyRoundNumber != roundNumber);
                roundNumber++;
            }
        }
        int servedCount = 0;
        for (; servedCount < MAX_SOCKETS_PER_POLL && isInRound() && !network.isClosed(); servedCount++) {
            remainingCount--;
            readySockets.removeFirst().runScheduled();
        }
        return servedCount;
    }
}
