package com.lucerna.exchange.webapi.access;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;

/**
 * Limits the weight of the calls without a valid API key in each second. Any address may use the first half of the
 * limit. The second half is kept for addresses that have used little. Thread-safe.
 */
public final class AnonymousCallLimiter {
    /** The number of addresses that it takes to use up the second half. */
    private static final int RESERVE_SHARE_COUNT = 20;

    private final Map<Object, Integer> weightsBySource = new HashMap<>();
    private final int maxWeight;
    private final int guaranteedWeight;
    private final EpochClock clock;
    private long second;
    private int totalWeight;

    public AnonymousCallLimiter(int maxWeight, EpochClock clock) {
        this(maxWeight, /* guaranteedWeight= */ 0, clock);
    }

    /** @param guaranteedWeight what each source may use in a second even beyond the limit */
    public AnonymousCallLimiter(int maxWeight, int guaranteedWeight, EpochClock clock) {
        this.guaranteedWeight = guaranteedWeight;
        this.maxWeight = maxWeight;
        this.clock = clock;
    }

    public synchronized boolean tryAcquire(Object source, int weight) {
        long nowSecond = TimeUnit.MILLISECONDS.toSeconds(clock.time());
        if (nowSecond != second) {
            second = nowSecond;
            totalWeight = 0;
            weightsBySource.clear();
        }
        int usedWeight = weightsBySource.getOrDefault(source, 0);
        boolean isLightUser = usedWeight < maxWeight / 2 / RESERVE_SHARE_COUNT;
        if (usedWeight >= guaranteedWeight && totalWeight >= (isLightUser ? maxWeight : maxWeight / 2)) {
            return false;
        }
        totalWeight += weight;
        weightsBySource.merge(source, weight, Integer::sum);
        return true;
    }
}
