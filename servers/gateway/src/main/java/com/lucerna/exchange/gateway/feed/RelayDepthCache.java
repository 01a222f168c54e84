package com.lucerna.exchange.gateway.feed;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.LinkReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SubscriptionStatus;
import java.util.Iterator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** Answers the depth queries of any number of shards from one conflated subscription per market and tier. */
final class RelayDepthCache {
    private static final int REFRESH_INTERVAL_MS = 100;

    /** Exceeds the longest interval of a depth subscription. */
    private static final long UNUSED_TIMEOUT_NS = SECONDS.toNanos(90);

    private final class Entry implements FeedSink {
        final int levelCount;
        final MutableDirectBuffer reply = new ExpandableArrayBuffer();
        final Subscription subscription;
        int replyLength;
        long lastQueryNs;
        boolean isRejected;

        Entry(int marketId, int levelCount) {
            this.levelCount = levelCount;
            subscription = feeds.subscribeToDepth(this, marketId, levelCount, REFRESH_INTERVAL_MS);
        }

        @Override
        public void sendEvents(EventBlock block, int firstIndex) {
            replyLength = block.getEventLength(0);
            reply.putBytes(0, block.getBuffer(), Integer.BYTES, replyLength);
        }

        @Override
        public void sendSubscriptionReply(FeedKind feed, int key, SubscriptionStatus status, long nextSequence) {
            if (status == SubscriptionStatus.REJECTED) {
                isRejected = true;
                replyLength =
                        MessageWriter.getMessageLength(MessageWriter.beginMessage(new QueryErrorEncoder(), reply, 0)
                                .code(ResultCode.UNKNOWN_MARKET));
            }
        }

        @Override
        public long getQueuedBytes() {
            return 0;
        }
    }

    private final Feeds feeds;
    private final Int2ObjectHashMap<Entry> entriesByKey = new Int2ObjectHashMap<>();

    RelayDepthCache(Feeds feeds) {
        this.feeds = feeds;
    }

    /** Writes the latest snapshot into {@code reply}, or nothing if the first is still on its way. */
    void answerQuery(int marketId, int levelCount, LinkReplyEncoder reply, long nowNs) {
        int key = DepthTier.computeKey(marketId, levelCount);
        Entry entry = entriesByKey.get(key);
        if (entry == null || entry.levelCount < levelCount) {
            if (entry != null) {
                entry.subscription.cancel();
            }
            entry = new Entry(marketId, levelCount);
            entriesByKey.put(key, entry);
        }
        entry.lastQueryNs = nowNs;
        reply.putReply(entry.reply, 0, entry.replyLength);
        if (entry.isRejected) {
            entriesByKey.remove(key);
        }
    }

    void removeUnusedEntries(long nowNs) {
        for (Iterator<Entry> entries = entriesByKey.values().iterator(); entries.hasNext(); ) {
            Entry entry = entries.next();
            if (nowNs - entry.lastQueryNs > UNUSED_TIMEOUT_NS) {
                entry.subscription.cancel();
                entries.remove();
            }
        }
    }
}
