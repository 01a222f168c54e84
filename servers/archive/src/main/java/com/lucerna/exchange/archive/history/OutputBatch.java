package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.engine.OutputBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The output records of consecutive entries, on their way from the engine's thread to the index writer's. */
final class OutputBatch {
    /** One entry: its records end at {@code endOffset}, and the two cash values are those after it. */
    record Step(long position, long timeMs, long hashPrefix, int endOffset, long insuranceCash, long feeCash) {}

    final OutputBuffer outputs;
    final List<Step> steps = new ArrayList<>();

    /** The rows of {@code Table.MARKET_UNITS}, by market. */
    Map<Integer, Long> marketUnits = Map.of();

    OutputBatch(int expectedBytes) {
        outputs = new OutputBuffer(expectedBytes + expectedBytes / 8);
    }

    void clear() {
        outputs.clear();
        steps.clear();
    }
}
