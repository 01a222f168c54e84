package com.lucerna.exchange.gateway;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Bounds the queries for the leader's position in flight. The reads that arrive meanwhile share the next one. A read only joins a query that
 * is sent after its arrival, so that position covers everything that was acknowledged before the read.
 */
final class SharedPositionQuery<T> {
    private static final int MAX_QUERY_COUNT = 16;

    private final SequencedMap<Long, List<T>> readsByQueryId = new LinkedHashMap<>();
    private List<T> waitingReads = new ArrayList<>();

    void addRead(T read) {
        waitingReads.add(read);
    }

    /** Returns whether the caller must now send a query with {@code queryId}, which exceeds all earlier ones. */
    boolean tryStartQuery(long queryId) {
        if (waitingReads.isEmpty() || readsByQueryId.size() == MAX_QUERY_COUNT) {
            return false;
        }
        readsByQueryId.put(queryId, waitingReads);
        waitingReads = new ArrayList<>();
        return true;
    }

    /** Returns the reads that the reply to {@code queryId} answers: those of that query and of all earlier ones. */
    List<T> takeReads(long queryId) {
        if (!readsByQueryId.containsKey(queryId)) {
            return List.of();
        }
        List<T> reads = new ArrayList<>();
        while (readsByQueryId.containsKey(queryId)) {
            reads.addAll(readsByQueryId.pollFirstEntry().getValue());
        }
        return reads;
    }

    /** Forgets all reads, because their queries may be lost. The caller adds them again. */
    void clearReads() {
        waitingReads.clear();
        readsByQueryId.clear();
    }
}
