package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.Depth;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * The newest known state of a book, and its changes since the last update of the stream. An update has every level that has differed in
 * any state since the previous one. So it applies exactly to each snapshot that was served in between, although none of them was published.
 */
final class DepthUpdates {
    private Depth latest;
    private long publishedSequence;

    /** The latest quantity at each changed price. */
    private final NavigableMap<Long, Long> changedBids = new TreeMap<>();

    private final NavigableMap<Long, Long> changedAsks = new TreeMap<>();

    DepthUpdates(int marketId) {
        latest = new Depth(marketId, 0, List.of(), List.of());
    }

    Depth getLatest() {
        return latest;
    }

    long getPublishedSequence() {
        return publishedSequence;
    }

    int getChangeCount() {
        return changedBids.size() + changedAsks.size();
    }

    /** Ignores a state that is not newer, as that of the feed can be after a read. */
    void addState(Depth depth) {
        if (depth.sequence() > latest.sequence()) {
            addChanges(latest.bids(), depth.bids(), changedBids);
            addChanges(latest.asks(), depth.asks(), changedAsks);
            latest = depth;
        }
    }

    /** As {@link #addState} and {@link #takeUpdate}, for a stream without subscribers. */
    void skipToState(Depth depth) {
        latest = depth.sequence() > latest.sequence() ? depth : latest;
        clearChanges();
    }

    private static void addChanges(
            List<Depth.Level> previous, List<Depth.Level> current, NavigableMap<Long, Long> changes) {
        var remainingLots = new Long2LongHashMap(/* missingValue= */ 0);
        previous.forEach(level -> remainingLots.put(level.priceTicks(), level.lots()));
        for (Depth.Level level : current) {
            if (remainingLots.remove(level.priceTicks()) != level.lots()) {
                changes.put(level.priceTicks(), level.lots());
            }
        }
        remainingLots.forEachLong((priceTicks, _) -> changes.put(priceTicks, 0L));
    }

    /** Returns the changed levels by ascending price, with quantity 0 for those that have gone. */
    Depth takeUpdate() {
        var update = new Depth(latest.marketId(), latest.sequence(), listLevels(changedBids), listLevels(changedAsks));
        clearChanges();
        return update;
    }

    private void clearChanges() {
        publishedSequence = latest.sequence();
        changedBids.clear();
        changedAsks.clear();
    }

    private static List<Depth.Level> listLevels(NavigableMap<Long, Long> lotsByPrice) {
        return lotsByPrice.entrySet().stream()
                .map(level -> new Depth.Level(level.getKey(), level.getValue()))
                .toList();
    }
}
