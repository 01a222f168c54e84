package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.protocol.Limits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Answers the depth queries of any number of shards with at most two queries per market and shortest interval of a tier. */
final class RelayDepthCache {
    private static final long QUERY_ID_FLAG = 1L << 62;
    private static final long QUERY_TIMEOUT_NS = MILLISECONDS.toNanos(500);

    /** Receives a reply. An empty one asks for a repeat. */
    interface ReplyHandler {
        void onReply(DirectBuffer buffer, int offset, int length);
    }

    /** One upstream query, and then its reply. */
    private static final class Entry {
        final int levelCount;
        final long queryTimeNs;
        final List<ReplyHandler> waitingHandlers = new ArrayList<>();

        @Nullable
        DirectBuffer reply;

        Entry(int levelCount, long queryTimeNs) {
            this.levelCount = levelCount;
            this.queryTimeNs = queryTimeNs;
        }

        void complete(byte[] bytes) {
            var buffer = new UnsafeBuffer(bytes);
            reply = buffer;
            waitingHandlers.forEach(handler -> handler.onReply(buffer, 0, bytes.length));
            waitingHandlers.clear();
        }
    }

    private final Feeds feeds;
    private final Map<Integer, Entry> latestEntriesByKey = new HashMap<>();
    private final Map<Long, Entry> pendingEntriesByQueryId = new LinkedHashMap<>();
    private long queryCount;

    RelayDepthCache(Feeds feeds) {
        this.feeds = feeds;
    }

    static boolean ownsQuery(long queryId) {
        return queryId > QUERY_ID_FLAG;
    }

    void answerQuery(int marketId, int levelCount, ReplyHandler handler, long nowNs) {
        int key = DepthTier.computeKey(marketId, levelCount);
        long maxAgeNs = MILLISECONDS.toNanos(DepthTier.selectTier(levelCount).minIntervalMs) / 2;
        Entry entry = latestEntriesByKey.get(key);
        if (entry == null
                || entry.levelCount < levelCount
                || (entry.reply != null && nowNs - entry.queryTimeNs >= maxAgeNs)) {
            entry = new Entry(Math.max(levelCount, entry == null ? 0 : entry.levelCount), nowNs);
            long queryId = QUERY_ID_FLAG | ++queryCount;
            latestEntriesByKey.put(key, entry);
            pendingEntriesByQueryId.put(queryId, entry);
            feeds.sendQuery(
                    queryId, Limits.CONFLATED_DEPTH_ACCOUNT_ID, DepthFeed.encodeQuery(marketId, entry.levelCount));
        }
        if (entry.reply == null) {
            entry.waitingHandlers.add(handler);
        } else {
            handler.onReply(entry.reply, 0, entry.reply.capacity());
        }
    }

    void onReply(long queryId, DirectBuffer buffer, int offset, int length) {
        Entry entry = pendingEntriesByQueryId.remove(queryId);
        if (entry != null) {
            byte[] bytes = new byte[length];
            buffer.getBytes(offset, bytes);
            entry.complete(bytes);
        }
    }

    /** Forgets old replies and lost queries. The shards repeat theirs after a timeout. */
    void removeOldEntries(long nowNs) {
        latestEntriesByKey.values().removeIf(entry -> nowNs - entry.queryTimeNs > QUERY_TIMEOUT_NS);
        pendingEntriesByQueryId.values().removeIf(entry -> nowNs - entry.queryTimeNs > QUERY_TIMEOUT_NS);
    }

    /** Makes the shards repeat the queries that a change of the upstream link may have lost. */
    void abandonQueries() {
        pendingEntriesByQueryId.values().forEach(entry -> entry.complete(new byte[0]));
        pendingEntriesByQueryId.clear();
    }
}
