package com.lucerna.exchange.loadgen.control;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Relates the exchange's epochs to the run's schedule, in which epoch n ends at n times the epoch length. The exchange
 * inserts further ends, for a rejoining operator or a full log, so the two numberings drift apart. Thread-safe.
 */
final class EpochTimeline {
    private final double epochSeconds;
    private final NavigableMap<Long, Double> endSecondsByEpoch = new TreeMap<>();

    /** {@code lastEpochBeforeRun} is the exchange's number of the run's epoch 0. */
    EpochTimeline(double epochSeconds, long lastEpochBeforeRun) {
        this.epochSeconds = epochSeconds;
        endSecondsByEpoch.put(lastEpochBeforeRun, 0.0);
    }

    /** Ignores an epoch that ended before the run. */
    synchronized void recordEnd(long epoch, double endSeconds) {
        if (epoch > endSecondsByEpoch.firstKey()) {
            endSecondsByEpoch.putIfAbsent(epoch, endSeconds);
        }
    }

    /** Returns when an epoch ended, or when it ends if no further one ends early. */
    synchronized double getEndSeconds(long epoch) {
        Map.Entry<Long, Double> known = endSecondsByEpoch.floorEntry(epoch);
        if (known == null) {
            return (epoch - endSecondsByEpoch.firstKey()) * epochSeconds;
        }
        return known.getKey() == epoch
                ? known.getValue()
                : (countScheduledEnds(known.getValue()) + epoch - known.getKey()) * epochSeconds;
    }

    /** Returns the exchange's number of the epoch that ends, or will end, with the run's epoch {@code runEpoch}. */
    synchronized long convertEpoch(long runEpoch) {
        long epoch = endSecondsByEpoch.firstKey();
        while (countScheduledEnds(getEndSeconds(epoch)) < runEpoch) {
            epoch++;
        }
        return epoch;
    }

    private long countScheduledEnds(double seconds) {
        // The schedule is set in whole milliseconds.
        return (long) Math.floor((seconds + 0.001) / epochSeconds);
    }
}
