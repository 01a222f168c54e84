package com.lucerna.exchange.replay;

import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.feed.RequestCounter;
import com.lucerna.exchange.replication.state.BacklogPrefetcher;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Consecutive entries and their outputs: the unit that passes from one thread of a replay to the next. */
final class EntryGroup {
    private static final int FULL_INPUT_BYTES = 64 << 10;

    private final ExpandableArrayBuffer inputs = new ExpandableArrayBuffer();
    private final OutputBuffer outputs = new OutputBuffer(FULL_INPUT_BYTES);
    private final List<Step> steps = new ArrayList<>();
    private final IntFunction<@Nullable LogEntry> entryByDistance = this::findUpcomingEntry;
    private int nextIndex;

    /** One entry, and after its execution the log time and the range of its output records. */
    static final class Step {
        final LogEntry entry = new LogEntry();
        int requestCount;
        boolean hasEffect;
        long timeMs;
        int outputOffset;
        int outputLength;
    }

    /** Replaces the content with the cursor's next entries up to {@code lastPosition}. An epoch end ends the group. */
    EntryGroup readEntries(ReplaySource.Entries cursor, long lastPosition) {
        steps.clear();
        LogEntry entry;
        for (int length = 0; length < FULL_INPUT_BYTES && (entry = cursor.readNextEntry()) != null; ) {
            if (entry.getPosition() > lastPosition) {

                break;
            }
            inputs.putBytes(length, entry.getBuffer(), entry.getOffset(), entry.getLength());
            var step = new Step();
            step.requestCount = RequestCounter.countRequests(step.entry.wrap(inputs, length, entry.getLength()));
            steps.add(step);
            length += entry.getLength();
            if (entry.getKind().isEpochEnd()) {
                break;
            }
        }
        return this;
    }

    void executeEntries(StateMachine machine, BacklogPrefetcher prefetcher) {
        outputs.clear();
        for (nextIndex = 0; nextIndex < steps.size(); nextIndex++) {
            prefetcher.prefetchEntries(machine.getEngine(), entryByDistance);
            Step step = steps.get(nextIndex);
            step.outputOffset = outputs.getLength();
            step.hasEffect = machine.applyEntry(step.entry, outputs);
            step.outputLength = outputs.getLength() - step.outputOffset;
            step.timeMs = machine.getState().getTimeMs();
        }
    }

    /** Returns the steps, which are empty at the end of the log. */
    List<Step> getSteps() {
        return steps;
    }

    boolean hasEndedEpoch() {
        return steps.getLast().hasEffect && steps.getLast().entry.getKind().isEpochEnd();
    }

    byte[] getOutputs() {
        return outputs.getArray();
    }

    private @Nullable LogEntry findUpcomingEntry(int distance) {
        return nextIndex + distance < steps.size() ? steps.get(nextIndex + distance).entry : null;
    }
}
