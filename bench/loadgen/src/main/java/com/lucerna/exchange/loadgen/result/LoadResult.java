package com.lucerna.exchange.loadgen.result;

import java.util.List;
import java.util.Map;

/**
 * The scheduled messages of one worker. Byte arrays are histograms encoded by {@link Histograms}.
 *
 * @param lateCounts the messages that were not timely, by the tenth of a second in which they were scheduled
 */
public record LoadResult(
        List<PhaseResult> phases,
        List<SecondResult> seconds,
        Map<Integer, Integer> lateCounts,
        Map<String, Long> resultCodes,
        Map<String, Long> refusalReasons) {
    /** The messages scheduled in one phase. */
    public record PhaseResult(Map<Count, Long> counts, Map<Timing, byte[]> timings, GapList gaps) {}

    /** The messages scheduled in one second, and the acknowledgments received in it. */
    @SuppressWarnings("ArrayRecordComponent")
    public record SecondResult(
            int offeredCount, int refusedCount, int noMajorityCount, int receivedCount, byte[] latency) {}
}
