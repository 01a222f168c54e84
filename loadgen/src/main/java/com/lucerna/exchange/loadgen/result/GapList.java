package com.lucerna.exchange.loadgen.result;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * The longest intervals in which one worker received no acknowledgment, in slots of 0.1 ms since time 0.
 *
 * @param gaps in time order
 * @param omittedLength no gap that the list omits is longer than this
 */
public record GapList(List<Gap> gaps, long omittedLength) {
    public static final long SLOT_NS = 100_000;
    private static final double SLOTS_PER_SECOND = 1e9 / SLOT_NS;

    /** From the slot of one acknowledgment to the slot of the next. */
    public record Gap(long start, long end) {
        long getLength() {
            return end - start;
        }
    }

    /** Lists the {@code maxCount} longest gaps of an interval. */
    static GapList findGaps(BitSet acknowledgedSlots, double startSeconds, double endSeconds, int maxCount) {
        var longest = new PriorityQueue<Gap>(Comparator.comparingLong(Gap::getLength));
        long omittedLength = 0;
        int endSlot = (int) (endSeconds * SLOTS_PER_SECOND);
        for (int slot = (int) (startSeconds * SLOTS_PER_SECOND); slot < endSlot; ) {
            int setSlot = acknowledgedSlots.nextSetBit(slot + 1);
            int nextSlot = setSlot < 0 ? endSlot : Math.min(setSlot, endSlot);
            if (nextSlot - slot > omittedLength) {
                longest.add(new Gap(slot, nextSlot));
                if (longest.size() > maxCount) {
                    omittedLength = longest.remove().getLength();
                }
            }
            slot = nextSlot;
        }
        return new GapList(
                longest.stream().sorted(Comparator.comparingLong(Gap::start)).toList(), omittedLength);
    }

    /** Joins the lists of consecutive phases of one worker. A gap that spans a boundary becomes one gap. */
    public static GapList concatenateLists(List<GapList> lists, List<Double> boundarySeconds) {
        List<Gap> joined = new ArrayList<>();
        for (int index = 0; index < lists.size(); index++) {
            long boundary = (long) (boundarySeconds.get(index) * SLOTS_PER_SECOND);
            for (Gap gap : lists.get(index).gaps) {
                boolean continuesLast = gap.start == boundary && !joined.isEmpty() && joined.getLast().end == boundary;
                joined.add(continuesLast ? new Gap(joined.removeLast().start, gap.end) : gap);
            }
        }
        return new GapList(
                joined, lists.stream().mapToLong(GapList::omittedLength).max().orElse(0));
    }

    /**
     * Returns the longest time, within an interval, in which no worker received an acknowledgment. The value is exact
     * if it exceeds every omitted gap, and otherwise an upper bound: leaving out workers only lengthens a gap, so the
     * least bound over the workers with the most complete lists is taken.
     */
    public static double computeLongestGapMs(List<GapList> workerLists, double startSeconds, double endSeconds) {
        List<Gap> common =
                List.of(new Gap((long) (startSeconds * SLOTS_PER_SECOND), (long) (endSeconds * SLOTS_PER_SECOND)));
        long bound = common.getFirst().getLength();
        for (GapList list : workerLists.stream()
                .sorted(Comparator.comparingLong(GapList::omittedLength))
                .toList()) {
            common = intersectGaps(common, list.gaps);
            bound = Math.min(bound, common.stream().mapToLong(Gap::getLength).reduce(list.omittedLength, Math::max));
        }
        return bound * 1e3 / SLOTS_PER_SECOND;
    }

    private static List<Gap> intersectGaps(List<Gap> first, List<Gap> second) {
        List<Gap> common = new ArrayList<>();
        int firstIndex = 0;
        int secondIndex = 0;
        while (firstIndex < first.size() && secondIndex < second.size()) {
            Gap left = first.get(firstIndex);
            Gap right = second.get(secondIndex);
            var overlap = new Gap(Math.max(left.start, right.start), Math.min(left.end, right.end));
            if (overlap.getLength() > 0) {
                common.add(overlap);
            }
            if (left.end < right.end) {
                firstIndex++;
            } else {
                secondIndex++;
            }
        }
        return common;
    }
}
