package com.lucerna.exchange.loadgen.result;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * The longest intervals in which one worker received no acknowledgment, in slots of 0.1 ms since time 0.
 *
 * @param gaps in time order
 * @param omittedLength no gap that the list omits is longer than this
 */
public record GapList(List<Gap> gaps, long omittedLength) {
    public static final long SLOT_NS = 100_000;
    private static final double SLOTS_PER_SECOND = 1e9 / SLOT_NS;
    /** Clock offsets and delays shift one gap by less than this between workers. */
    private static final int MAX_SHIFT_SLOTS = 1_000;
    /** Less busy workers have gaps between their own requests. */
    private static final int MAX_SAMPLED_WORKER_COUNT = 9;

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
     * Returns the longest time without an acknowledgment, within an interval: the median, over the busiest workers, of
     * the longest gap that each had at about the same time. Each length is taken on one clock, so an outage is not
     * shortened by clock offsets or by one worker's late deliveries, and one worker's own stall is not an outage.
     *
     * @param workerLists the busiest worker's first
     */
    public static double computeLongestGapMs(List<GapList> workerLists, double startSeconds, double endSeconds) {
        var interval = new Gap((long) (startSeconds * SLOTS_PER_SECOND), (long) (endSeconds * SLOTS_PER_SECOND));
        List<long[]> workerLengths = workerLists.stream()
                .limit(MAX_SAMPLED_WORKER_COUNT)
                .map(list -> list.listLongestByWindow(interval))
                .toList();
        long longest = workerLengths.isEmpty()
                ? interval.getLength()
                : IntStream.range(0, workerLengths.getFirst().length)
                        .mapToLong(window -> workerLengths.stream()
                                .mapToLong(lengths -> lengths[window])
                                .sorted()
                                .toArray()[(workerLengths.size() - 1) / 2])
                        .max()
                        .orElseThrow();
        return longest * 1e3 / SLOTS_PER_SECOND;
    }

    /** Returns a bound on the gaps in each window. Windows are twice {@link #MAX_SHIFT_SLOTS} long and overlap by half. */
    private long[] listLongestByWindow(Gap interval) {
        long[] lengths = new long[(int) (interval.getLength() / MAX_SHIFT_SLOTS) + 2];
        Arrays.fill(lengths, Math.min(omittedLength, interval.getLength()));
        for (Gap gap : gaps) {
            long start = Math.max(gap.start, interval.start) - interval.start;
            long end = Math.min(gap.end, interval.end) - interval.start;
            if (end > start) {
                for (int window = (int) (start / MAX_SHIFT_SLOTS); window <= end / MAX_SHIFT_SLOTS + 1; window++) {
                    lengths[window] = Math.max(lengths[window], end - start);
                }
            }
        }
        return lengths;
    }
}
