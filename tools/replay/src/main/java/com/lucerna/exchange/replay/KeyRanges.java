package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.ExchangeHistory.KeyRange;
import com.lucerna.exchange.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Computes {@code key_ranges}. A restore only appends to that list, in which a later range overrides an earlier one. So each history's
 * own list stays a prefix, also after a restore has abandoned that history.
 */
final class KeyRanges {
    /** Overrides all earlier ranges. */
    private static final KeyRange RESET = new KeyRange(0, Limits.FIRST_ENGINE_ID, Limits.LAST_ENGINE_ID);

    /** Key ids from {@code firstKeyId} to {@code lastKeyId}, both included. */
    record IdRange(int firstKeyId, int lastKeyId) {}

    private KeyRanges() {}

    /**
     * Returns the ids of the engine's range that a state has not used. The engine assigns the lowest, which need not exceed the
     * administrator's ids of earlier rules.
     *
     * @param keyFinder returns the state's first key id from its argument on, or -1
     */
    static List<IdRange> listUnusedIds(IntUnaryOperator keyFinder) {
        List<IdRange> ranges = new ArrayList<>();
        for (int firstId = Limits.FIRST_ENGINE_ID, usedId; firstId <= Limits.LAST_ENGINE_ID; firstId = usedId + 1) {
            usedId = keyFinder.applyAsInt(firstId);
            usedId = Limits.isEngineId(usedId) ? usedId : Limits.LAST_ENGINE_ID + 1;
            if (usedId > firstId) {
                ranges.add(new IdRange(firstId, usedId - 1));
            }
        }
        return ranges;
    }

    /**
     * Returns the list for a restore from {@code sourceHistoryId}, in which the secrets of {@code unusedIds} depend on
     * {@code newHistoryId}. Owners can have taken any number of those without a surviving record, also after a lost raise of earlier rules.
     * It depends on no host's logs.
     */
    static List<KeyRange> extendRanges(
            List<KeyRange> previous, long sourceHistoryId, long newHistoryId, List<IdRange> unusedIds) {
        List<KeyRange> ranges = new ArrayList<>(previous);
        List<KeyRange> sourceRanges = findRanges(previous, sourceHistoryId);
        if (!sourceRanges.equals(omitOverriddenRanges(previous))) {
            ranges.add(RESET);
            ranges.addAll(sourceRanges);
        }
        unusedIds.forEach(ids -> ranges.add(new KeyRange(newHistoryId, ids.firstKeyId, ids.lastKeyId)));
        return ranges;
    }

    /** A history without a range of its own, or with an inferred id, counts as an ancestor of the present one. */
    private static List<KeyRange> findRanges(List<KeyRange> ranges, long historyId) {
        int endIndex = historyId == 0
                ? -1
                : ranges.stream().map(KeyRange::historyId).toList().indexOf(historyId);
        while (endIndex >= 0 && endIndex < ranges.size() && ranges.get(endIndex).historyId() == historyId) {
            endIndex++;
        }
        return omitOverriddenRanges(endIndex < 0 ? ranges : ranges.subList(0, endIndex)).stream()
                .filter(range -> range.historyId() <= historyId)
                .toList();
    }

    private static List<KeyRange> omitOverriddenRanges(List<KeyRange> ranges) {
        return ranges.subList(ranges.lastIndexOf(RESET) + 1, ranges.size());
    }
}
