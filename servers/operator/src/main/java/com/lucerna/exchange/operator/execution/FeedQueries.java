package com.lucerna.exchange.operator.execution;

import com.lucerna.exchange.transport.Link;
import java.util.ArrayDeque;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/** Carries queries from the feed agent to the engine agent and back, in order. */
public final class FeedQueries {
    /** A reused query. The engine agent replaces the bytes with the reply, or with nothing if it has no state. */
    public static final class Query {
        public final ExpandableArrayBuffer bytes = new ExpandableArrayBuffer();
        public int length;
        public @Nullable Link link;
        public long readId;
        public int accountId;
        public long position;
        /** The number of pipeline slots whose effects the reply shows. */
        public long executedSlotCount;
    }

    private final OneToOneConcurrentArrayQueue<Query> unanswered;
    private final OneToOneConcurrentArrayQueue<Query> answered;
    private final ArrayDeque<Query> pool = new ArrayDeque<>();
    private int freeCount;

    public FeedQueries(int capacity) {
        unanswered = new OneToOneConcurrentArrayQueue<>(capacity);
        answered = new OneToOneConcurrentArrayQueue<>(capacity);
        freeCount = capacity;
    }

    /** On the feed agent, returns a query to fill in and {@link #submitQuery}, or null if too many are in flight. */
    public @Nullable Query claimQuery() {
        if (freeCount == 0) {
            return null;
        }
        freeCount--;
        return pool.isEmpty() ? new Query() : pool.removeLast();
    }

    public void submitQuery(Query query) {
        unanswered.add(query);
    }

    public @Nullable Query peekAnswered() {
        return answered.peek();
    }

    /** Recycles the query that {@link #peekAnswered} returned. */
    public void removeAnswered() {
        Query query = answered.remove();
        query.link = null;
        pool.addLast(query);
        freeCount++;
    }

    @Nullable
    Query pollUnanswered() {
        return unanswered.poll();
    }

    void returnAnswered(Query query) {
        answered.add(query);
    }
}
