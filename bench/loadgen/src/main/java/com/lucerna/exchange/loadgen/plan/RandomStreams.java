package com.lucerna.exchange.loadgen.plan;

import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Derives independent random streams from the workload's seed, so that no draw depends on the number of workers. */
public record RandomStreams(long seed) {
    /** The uses of random numbers. The names are part of the derivation. */
    public enum Purpose {
        ARRIVALS,
        MESSAGES,
        PRELOAD,
        POSITIONS,
        ORACLE,
        SUBSCRIPTIONS,
        LEVERAGED_TRADERS,
        FULL_SUBSCRIBERS,
        CONFLATED_SUBSCRIBERS,
        CANCEL_ON_DISCONNECT,
        DEEP_QUEUE_OWNERS,
        EVENTS,
        BACKGROUND,
        WEB
    }

    public SplittableRandom createStream(Purpose purpose, long index) {
        long purposeSeed = new SplittableRandom(
                        new SplittableRandom(seed).nextLong() + purpose.name().hashCode())
                .nextLong();
        return new SplittableRandom(new SplittableRandom(purposeSeed + index).nextLong());
    }

    /** Selects exactly {@code count} of {@code candidates}, uniformly. */
    public BitSet selectMembers(Purpose purpose, long index, IntStream candidates, long count) {
        SplittableRandom random = createStream(purpose, index);
        int[] members = candidates.toArray();
        var selection = new BitSet();
        for (int position = 0; position < Math.min(count, members.length); position++) {
            int drawn = random.nextInt(position, members.length);
            selection.set(members[drawn]);
            members[drawn] = members[position];
        }
        return selection;
    }
}
