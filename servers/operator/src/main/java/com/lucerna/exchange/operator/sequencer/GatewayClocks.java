package com.lucerna.exchange.operator.sequencer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.lucerna.exchange.protocol.Limits;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.NanoClock;

/** The gateways' wall clocks. They only decide between two operators' clocks that differ after a restart. */
final class GatewayClocks {
    /** One gateway may share the host, and so the clock, of the wrong operator. */
    private static final int MIN_AGREEING_COUNT = 2;

    private final NanoClock monotonicClock;
    private final Long2LongHashMap offsetsMsByGatewayIndex = new Long2LongHashMap(Long.MIN_VALUE);

    GatewayClocks(NanoClock monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    /** Records a clock that was read after {@code probeTimeNs}.  */
    void recordTime(int gatewayIndex, long wallTimeMs, long probeTimeNs) {
        long nowNs = monotonicClock.nanoTime();
        if (NANOSECONDS.toMillis(nowNs - probeTimeNs) <= 2 * MedianClock.TOLERANCE_MS) {
            offsetsMsByGatewayIndex.put(gatewayIndex, wallTimeMs - NANOSECONDS.toMillis(nowNs));
        }
    }

    /** Removes the clock of each gateway that has none of {@code shardIds}. */
    void retainGateways(List<Integer> shardIds) {
        offsetsMsByGatewayIndex
                .keySet()
                .retainAll(shardIds.stream()
                        .map(shardId -> (long) (shardId / Limits.MAX_SHARDS_PER_GATEWAY))
                        .toList());
    }

    /** Returns whether at least two gateways, and most of the known ones, show {@code timeMs} at {@code monotonicMs}. */
    boolean confirmsTime(long timeMs, long monotonicMs) {
        long agreeingCount = offsetsMsByGatewayIndex.values().stream()
                .filter(offsetMs -> Math.abs(monotonicMs + offsetMs - timeMs) <= 2 * MedianClock.TOLERANCE_MS)
                .count();
        return agreeingCount >= MIN_AGREEING_COUNT && 2 * agreeingCount > offsetsMsByGatewayIndex.size();
    }
}
