package com.lucerna.exchange.operator.feed;

import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The accounts' streams. A stream without a subscriber or a record in the history is evicted, so the heap does not grow with the
 * number of accounts. It then behaves like a stream that has had no event since the operator's start.
 */
final class AccountStreams {
    /** The streams that are kept without an eviction check. They take about 25 MB. */
    static final int RETAINED_COUNT = 1 << 18;

    /** The checks for each new stream and each entry. Evictable streams stay at about an eighth of all. */
    private static final int CHECK_COUNT = 8;

    private final StreamHistory history;
    private final Int2ObjectHashMap<Stream> streamsByAccountId = new Int2ObjectHashMap<>();

    /** Each stream of the map once, in the order of the next checks. */
    private final ArrayDeque<Stream> checkQueue = new ArrayDeque<>();

    AccountStreams(StreamHistory history) {
        this.history = history;
    }

    /** The next call may evict the result, unless it has been given a record or a subscriber. */
    Stream getStream(int accountId) {
        Stream stream = streamsByAccountId.get(accountId);
        if (stream == null) {
            evictStreams();
            stream = new Stream(accountId);
            streamsByAccountId.put(accountId, stream);
            checkQueue.add(stream);
        }
        return stream;
    }

    void evictStreams() {
        for (int count = 0; count < CHECK_COUNT && checkQueue.size() > RETAINED_COUNT; count++) {
            Stream stream = checkQueue.remove();
            if (stream.subscribers.length > 0 || history.hasRecord(stream)) {
                checkQueue.add(stream);
            } else {
                streamsByAccountId.remove(stream.key);
            }
        }
    }

    int getStreamCount() {
        return streamsByAccountId.size();
    }

    void clearStreams() {
        streamsByAccountId.clear();
        checkQueue.clear();
    }
}
