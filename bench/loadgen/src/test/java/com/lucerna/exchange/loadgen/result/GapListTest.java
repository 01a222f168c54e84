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
    void measuresOutageDespiteClockOffsetsAndLateDeliveries() {
        for (int seed = 0; seed < 20; seed++) {
            var random = new SplittableRandom(seed);
            int outageStart = random.nextInt(1_000, SLOT_COUNT - 3_000);
            List<GapList> lists = new ArrayList<>();
            for (int rank = 1; rank <= 100; rank++) {
                BitSet slots = createSlots(random, rank);
                int shiftedStart = outageStart + random.nextInt(-400, 400);
                slots.clear(shiftedStart, shiftedStart + 600);
                if (rank % 3 == 0) {
                    slots.set(shiftedStart + 300);
                }
                lists.add(GapList.findGaps(slots, 0, 5, 8));
            }

            assertThat(GapList.computeLongestGapMs(lists, 0, 5))
                    .as("seed=%d", seed)
                    .isBetween(60.0, 63.0);
        }
    }

    @Test
    void ignoresStallsOfSingleWorkersAtDifferentTimes() {
        var random = new SplittableRandom(1);
        List<GapList> lists = new ArrayList<>();
        for (int rank = 1; rank <= 4; rank++) {
            BitSet slots = createSlots(random, rank);
            slots.clear(rank * 9_000, rank * 9_000 + 3_000);
            lists.add(GapList.findGaps(slots, 0, 5, 8));
        }

        assertThat(GapList.computeLongestGapMs(lists, 0, 5)).isLessThan(4);
        assertThat(GapList.computeLongestGapMs(lists.subList(0, 1), 0, 5)).isBetween(300.0, 301.0);
    }

    @Test
    void neverUnderstatesLongestCommonGap() {
        for (int seed = 0; seed < 50; seed++) {
            var random = new SplittableRandom(seed);
            int outageStart = random.nextInt(SLOT_COUNT - 3_000);
            int outageLength = seed % 2 * 2_000;
            var union = new BitSet();
            List<GapList> lists = new ArrayList<>();
            for (int rank = 1; rank <= 6; rank++) {
                BitSet slots = createSlots(random, rank);
                slots.clear(outageStart, outageStart + outageLength);
                union.or(slots);
                lists.add(GapList.findGaps(slots, 0, 5, 8));
            }
            double exactMs = GapList.computeLongestGapMs(List.of(GapList.findGaps(union, 0, 5, SLOT_COUNT)), 0, 5);
            double mergedMs = GapList.computeLongestGapMs(lists, 0, 5);

            assertThat(exactMs).isGreaterThan(outageLength / 10.0);
            assertThat(mergedMs).as("seed=%d", seed).isBetween(exactMs, outageLength > 0 ? exactMs + 1 : 4);
        }
    }

    private static BitSet createSlots(SplittableRandom random, int rank) {
        var slots = new BitSet();
        random.ints(100_000 / rank, 0, SLOT_COUNT).forEach(slots::set);
        return slots;
    }
}
