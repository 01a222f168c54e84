package com.lucerna.exchange.simulator.cluster;

import com.lucerna.exchange.simulator.runtime.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The size and speed of a simulated exchange.
 *
 * @param shardCounts one element for each gateway
 * @param latencyNs the least one-way delay of the network
 * @param syncNs the mean duration of a synced write
 * @param maxSendIntervalMs the longest time between two batches of one trader
 */
public record Shape(
        int operatorCount,
        List<Integer> shardCounts,
        long epochLengthMs,
        long latencyNs,
        long syncNs,
        long logBudgetBytes,
        long maxSendIntervalMs) {
    public static Shape drawShape(long seed) {
        var source = new Scheduler(~seed, null);
        RandomGenerator random = source.getRandom();
        return new Shape(
                random.nextInt(3) == 0 ? 5 : 3,
                // In every third run, a further gateway has a feed shard.
                IntStream.concat(random.ints(2, 1, 3), seed % 3 == 0 ? IntStream.of(3) : IntStream.empty())
                        .boxed()
                        .toList(),
                source.drawLogUniform(300, 2_000),
                source.drawLogUniform(30_000, 2_000_000),
                source.drawLogUniform(100_000, 2_000_000),
                random.nextInt(4) == 0 ? 2 << 20 : 16 << 20,
                source.drawLogUniform(8, 80));
    }
}
