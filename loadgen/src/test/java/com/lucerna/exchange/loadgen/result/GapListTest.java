package com.lucerna.exchange.loadgen.result;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class GapListTest {
    private static final int SLOT_COUNT = 50_000;

    @Test
    void boundsLongestCommonGapAndIsExactAboveOmittedGaps() {
        for (int seed = 0; seed < 50; seed++) {
            var random = new SplittableRandom(seed);
            int outageStart = random.nextInt(SLOT_COUNT - 3_000);
            int outageLength = seed % 2 * 2_000;
            var union = new BitSet();
            List<GapList> lists = new ArrayList<>();
            for (int worker = 1; worker <= 6; worker++) {
                var slots = new BitSet();
                random.ints(20_000 / (worker * worker * worker), 0, SLOT_COUNT).forEach(slots::set);
                slots.clear(outageStart, outageStart + outageLength);
                union.or(slots);
                lists.add(GapList.findGaps(slots, 0, 5, 8));
            }
            double exactMs = GapList.computeLongestGapMs(List.of(GapList.findGaps(union, 0, 5, SLOT_COUNT)), 0, 5);
            double mergedMs = GapList.computeLongestGapMs(lists, 0, 5);

            assertThat(exactMs).isGreaterThan(outageLength / 10.0);
            assertThat(mergedMs).as("seed=%d", seed).isBetween(exactMs, outageLength > 0 ? exactMs + 0.5 : 4);
        }
    }
}
