package com.lucerna.exchange.gateway.feed;

import org.jspecify.annotations.Nullable;

/** Chooses where a shard gets its feeds. */
public interface FeedSourceSelector {
    /** Returns the source to use now, or null if none is known. {@code isWorking} describes the previous choice. */
    @Nullable
    FeedSource selectSource(boolean isWorking, long nowNs);

    /** Returns the source that will be selected after a handoff, so that its links can be opened ahead of time. */
    default @Nullable FeedSource getStandbySource() {
        return null;
    }
}
