package com.lucerna.exchange.loadgen.trading;

import static com.lucerna.exchange.loadgen.trading.Request.WORD_COUNT;

import java.util.function.Consumer;

/** The requests of one session that have no outcome yet, in a ring indexed by sequence number that grows on demand. */
final class PendingRequests {
    private long[] words = new long[2 * WORD_COUNT];
    private int capacity = 2;
    private long endSequence;
    private int count;

    int getCount() {
        return count;
    }

    /**
     * Stores requests with consecutive sequence numbers.
     *
     * @param span the number of sequence numbers from the session's oldest pending one to the last of these
     */
    void addRequests(long firstSequence, long[] requestWords, int requestCount, int span) {
        if (span > capacity) {
            growRing(Integer.highestOneBit(span) * 2);
        }
        for (int index = 0; index < requestCount; index++) {
            System.arraycopy(requestWords, index * WORD_COUNT, words, getOffset(firstSequence + index), WORD_COUNT);
        }
        endSequence = firstSequence + requestCount;
        count += requestCount;
    }

    void removeRequest(long sequence, Request request) {
        int offset = getOffset(sequence);
        request.readFrom(words, offset);
        if (request.kind == Request.Kind.NONE) {
            throw new IllegalStateException("sequence=" + sequence + " has an outcome but is not pending");
        }
        words[offset] = 0;
        count--;
    }

    void forEachRequest(Consumer<Request> consumer) {
        var request = new Request();
        for (int offset = 0; offset < words.length; offset += WORD_COUNT) {
            request.readFrom(words, offset);
            if (request.kind != Request.Kind.NONE) {
                consumer.accept(request);
            }
        }
    }

    private int getOffset(long sequence) {
        return ((int) sequence & (capacity - 1)) * WORD_COUNT;
    }

    private void growRing(int newCapacity) {
        long[] newWords = new long[newCapacity * WORD_COUNT];
        for (long sequence = endSequence - capacity; sequence < endSequence; sequence++) {
            System.arraycopy(
                    words,
                    getOffset(sequence),
                    newWords,
                    ((int) sequence & (newCapacity - 1)) * WORD_COUNT,
                    WORD_COUNT);
        }
        words = newWords;
        capacity = newCapacity;
    }
}
