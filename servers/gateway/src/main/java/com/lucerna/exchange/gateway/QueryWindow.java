package com.lucerna.exchange.gateway;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/** Bounds a shard's queries in flight to one server. The others wait here, instead of being rejected there and repeated. */
final class QueryWindow<T> {
    private final int size;
    private final Consumer<T> sendQuery;
    private final Set<T> sentQueries = new HashSet<>();
    private final SequencedSet<T> waitingQueries = new LinkedHashSet<>();

    QueryWindow(int size, Consumer<T> sendQuery) {
        this.size = size;
        this.sendQuery = sendQuery;
    }

    /** Sends {@code query} once the window has room. One that is in flight is sent again at once. */
    void addQuery(T query) {
        if (sentQueries.contains(query)) {
            sendQuery.accept(query);
        } else {
            waitingQueries.add(query);
            sendNextQuery();
        }
    }

    /** Reports that {@code query} has a reply, or needs none any more. */
    void removeQuery(T query) {
        waitingQueries.remove(query);
        sentQueries.remove(query);
        sendNextQuery();
    }

    private void sendNextQuery() {
        if (sentQueries.size() < size && !waitingQueries.isEmpty()) {
            T query = waitingQueries.removeFirst();
            sentQueries.add(query);
            sendQuery.accept(query);
        }
    }
}
