package com.lucerna.exchange.loadgen.result;

import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.loadgen.result.LoadResult.PhaseResult;
import com.lucerna.exchange.loadgen.result.LoadResult.SecondResult;
import com.lucerna.exchange.loadgen.workload.Workload;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * Records the scheduled messages of one thread. Times are nanoseconds since time 0. It allocates one histogram a
 * second and nothing for a message. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal")
public final class LoadRecorder {
    /** A message that is refused, or acknowledged later than this, counts against {@code resume_s}. */
    public static final long TIMELY_NS = 100_000_000;

    private static final long SECOND_NS = 1_000_000_000;
    private static final int MAX_PRESIZED_SLOT_COUNT = 36_000_000;
    private static final Count[] COUNTS = Count.values();
    private static final Timing[] TIMINGS = Timing.values();

    private final Workload workload;
    private final long[][] counts;
    private final Histogram[][] timings;
    private final List<Second> seconds = new ArrayList<>();
    private final BitSet acknowledgedSlots;
    private final long[] resultCodeCounts = new long[ResultCode.values().length];
    private final long[] refusalCounts = new long[Refusal.values().length];

    /** Counts by the second in which a message was scheduled, except {@code receivedCount}. */
    private static final class Second {
        final Histogram latency = Histograms.createHistogram();
        final int[] lateCounts = new int[(int) (SECOND_NS / TIMELY_NS)];
        int offeredCount;
        int refusedCount;
        int noMajorityCount;
        int receivedCount;
    }

    /** The figures of one second for a live display. */
    @SuppressWarnings("ArrayRecordComponent")
    public record LiveSecond(
            int secondIndex, long offeredCount, long acknowledgedCount, long refusedCount, byte[] latency) {}

    public LoadRecorder(Workload workload) {
        this.workload = workload;
        counts = new long[workload.phases().size()][COUNTS.length];
        timings = new Histogram[workload.phases().size()][TIMINGS.length];
        for (Histogram[] phaseTimings : timings) {
            Arrays.setAll(phaseTimings, _ -> Histograms.createHistogram());
        }
        double slotCount = (workload.getDurationSeconds() + 1) * SECOND_NS / GapList.SLOT_NS;
        acknowledgedSlots = new BitSet((int) Math.min(slotCount, MAX_PRESIZED_SLOT_COUNT));
    }

    public void addCount(int phaseIndex, Count count, long increment) {
        counts[phaseIndex][count.ordinal()] += increment;
    }

    public void recordTiming(int phaseIndex, Timing timing, long durationNs, int messageCount) {
        timings[phaseIndex][timing.ordinal()].recordValueWithCount(convertToMicros(durationNs), messageCount);
    }

    public void recordOffered(int phaseIndex, long scheduledNs, int messageCount) {
        addCount(phaseIndex, Count.OFFERED, messageCount);
        getSecond(scheduledNs).offeredCount += messageCount;
    }

    public void recordAcknowledgment(int phaseIndex, long nowNs, ResultCode code) {
        addCount(phaseIndex, Count.ACKNOWLEDGED, 1);
        if (code != ResultCode.OK) {
            addCount(phaseIndex, Count.BUSINESS_REJECTED, 1);
        }
        resultCodeCounts[code.ordinal()]++;
        getSecond(nowNs).receivedCount++;
        acknowledgedSlots.set((int) (nowNs / GapList.SLOT_NS));
    }

    /** Records the latency of a message; {@link Long#MAX_VALUE} stands for no answer. */
    public void recordLatency(
            int phaseIndex, long scheduledNs, long latencyNs, boolean isRiskReducing, boolean isUnaffected) {
        long latencyUs = convertToMicros(latencyNs);
        Histogram[] phaseTimings = timings[phaseIndex];
        phaseTimings[Timing.ACKNOWLEDGMENT.ordinal()].recordValue(latencyUs);
        if (isRiskReducing) {
            phaseTimings[Timing.RISK_REDUCING.ordinal()].recordValue(latencyUs);
        }
        if (isUnaffected) {
            phaseTimings[Timing.UNAFFECTED.ordinal()].recordValue(latencyUs);
        }
        getSecond(scheduledNs).latency.recordValue(latencyUs);
        if (latencyNs > TIMELY_NS) {
            recordLate(scheduledNs);
        }
    }

    public void recordRefusal(int phaseIndex, long scheduledNs, Refusal refusal, boolean isRiskReducing) {
        addCount(phaseIndex, Count.REFUSED, 1);
        addCount(phaseIndex, Count.RISK_REDUCING_REFUSED, isRiskReducing ? 1 : 0);
        refusalCounts[refusal.ordinal()]++;
        Second second = getSecond(scheduledNs);
        second.refusedCount++;
        second.noMajorityCount += refusal == Refusal.NO_MAJORITY ? 1 : 0;
        recordLate(scheduledNs);
    }

    /** Ignores the logins of the preload and of the final check. */
    public void recordLogin(double runSeconds) {
        if (runSeconds >= 0 && runSeconds < workload.getDurationSeconds()) {
            addCount(workload.findPhaseIndex(runSeconds), Count.LOGINS, 1);
        }
    }

    public LiveSecond describeSecond(int secondIndex) {
        Second second = getSecond(secondIndex * SECOND_NS);
        return new LiveSecond(
                secondIndex,
                second.offeredCount,
                second.receivedCount,
                second.refusedCount,
                Histograms.encodeHistogram(second.latency, 1));
    }

    /** Adds the records of a thread that has stopped. */
    public void addRecorder(LoadRecorder other) {
        for (int phaseIndex = 0; phaseIndex < counts.length; phaseIndex++) {
            addCounts(counts[phaseIndex], other.counts[phaseIndex]);
            for (Timing timing : TIMINGS) {
                timings[phaseIndex][timing.ordinal()].add(other.timings[phaseIndex][timing.ordinal()]);
            }
        }
        for (int index = 0; index < other.seconds.size(); index++) {
            Second source = other.seconds.get(index);
            Second target = getSecond(index * SECOND_NS);
            target.latency.add(source.latency);
            target.offeredCount += source.offeredCount;
            target.refusedCount += source.refusedCount;
            target.noMajorityCount += source.noMajorityCount;
            target.receivedCount += source.receivedCount;
            Arrays.setAll(target.lateCounts, slot -> target.lateCounts[slot] + source.lateCounts[slot]);
        }
        acknowledgedSlots.or(other.acknowledgedSlots);
        addCounts(resultCodeCounts, other.resultCodeCounts);
        addCounts(refusalCounts, other.refusalCounts);
    }

    /** Exports the records, with {@code secondDigits} in each second's histogram and {@code maxGapCount} gaps a phase. */
    public LoadResult exportResult(int secondDigits, int maxGapCount) {
        List<PhaseResult> phases = new ArrayList<>();
        for (Workload.Phase phase : workload.phases()) {
            Map<Count, Long> phaseCounts = new EnumMap<>(Count.class);
            Stream.of(COUNTS).forEach(count -> phaseCounts.put(count, counts[phases.size()][count.ordinal()]));
            Map<Timing, byte[]> phaseTimings = new EnumMap<>(Timing.class);
            for (Timing timing : TIMINGS) {
                Histogram histogram = timings[phases.size()][timing.ordinal()];
                int digits =
                        timing == Timing.ACKNOWLEDGMENT ? Histograms.SIGNIFICANT_DIGITS : Math.max(1, secondDigits);
                phaseTimings.put(timing, Histograms.encodeHistogram(histogram, digits));
            }
            phases.add(new PhaseResult(
                    phaseCounts,
                    phaseTimings,
                    GapList.findGaps(acknowledgedSlots, phase.startSeconds(), phase.getEndSeconds(), maxGapCount)));
        }
        Map<Integer, Integer> lateCounts = new TreeMap<>();
        List<SecondResult> secondResults = new ArrayList<>();
        for (Second second : seconds) {
            for (int slot = 0; slot < second.lateCounts.length; slot++) {
                if (second.lateCounts[slot] > 0) {
                    lateCounts.put(secondResults.size() * second.lateCounts.length + slot, second.lateCounts[slot]);
                }
            }
            secondResults.add(new SecondResult(
                    second.offeredCount,
                    second.refusedCount,
                    second.noMajorityCount,
                    second.receivedCount,
                    Histograms.encodeHistogram(second.latency, secondDigits)));
        }
        return new LoadResult(
                phases,
                secondResults,
                lateCounts,
                nameCounts(ResultCode.values(), resultCodeCounts),
                nameCounts(Refusal.values(), refusalCounts));
    }

    private void recordLate(long scheduledNs) {
        getSecond(scheduledNs).lateCounts[(int) (scheduledNs % SECOND_NS / TIMELY_NS)]++;
    }

    private Second getSecond(long runNs) {
        int index = (int) (runNs / SECOND_NS);
        while (index >= seconds.size()) {
            seconds.add(new Second());
        }
        return seconds.get(index);
    }

    private static long convertToMicros(long durationNs) {
        return Math.clamp(Math.ceilDiv(durationNs, 1_000), 0, Histograms.INFINITE_US);
    }

    private static void addCounts(long[] target, long[] source) {
        Arrays.setAll(target, index -> target[index] + source[index]);
    }

    private static Map<String, Long> nameCounts(Enum<?>[] constants, long[] countsByOrdinal) {
        Map<String, Long> countsByName = new TreeMap<>();
        for (int ordinal = 0; ordinal < constants.length; ordinal++) {
            if (countsByOrdinal[ordinal] > 0) {
                countsByName.put(constants[ordinal].name(), countsByOrdinal[ordinal]);
            }
        }
        return countsByName;
    }
}
