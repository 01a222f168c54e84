package com.lucerna.exchange.operator.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.feed.RequestCounter;
import com.lucerna.exchange.operator.service.FrozenEpoch;
import com.lucerna.exchange.operator.service.RestoredEpoch;
import com.lucerna.exchange.operator.snapshot.StateEncoder;
import com.lucerna.exchange.operator.state.ClusterChunk;
import com.lucerna.exchange.operator.state.ClusterState;
import com.lucerna.exchange.operator.state.LogEntry;
import com.lucerna.exchange.operator.state.OutputChain;
import com.lucerna.exchange.operator.state.StateMachine;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Re-executes a recorded history, and compares each epoch's checkpoint with the expected one. */
final class Replayer {
    private final RecordedHistory history;
    private final LongFunction<Optional<Checkpoint>> expectedCheckpoints;
    private final PrintWriter out;
    private final OutputBuffer output = new OutputBuffer(1 << 20);
    private long messageCount;
    private long digestDurationNs;
    private long verifiedEpoch;
    private int verifiedCount;

    /**
     * The outcome of a replay.
     *
     * @param verifiedEpoch the last epoch, the starting snapshot's included, that equals its expected checkpoint
     * @param verifiedCount the number of checkpoints that the replay reproduced
     * @param executionNs the time of reading, executing and hashing, without loading the state or computing digests
     * @param mismatch why the replay stopped, or null if everything matched
     */
    record Report(
            ClusterState state,
            long verifiedEpoch,
            int verifiedCount,
            long messageCount,
            long executionNs,
            @Nullable String mismatch) {}

    Replayer(RecordedHistory history, LongFunction<Optional<Checkpoint>> expectedCheckpoints, PrintWriter out) {
        this.history = history;
        this.expectedCheckpoints = expectedCheckpoints;
        this.out = out;
    }

    /** Replays up to {@code lastPosition}, and gives {@code observer} each entry that takes effect with its outputs. */
    Report replayHistory(long lastPosition, BiConsumer<LogEntry, OutputBuffer> observer) {
        RestoredEpoch start = history.loadStartState();
        try (var machine = new StateMachine(start.cluster().copyState(), start.engine())) {
            String mismatch = history.findStartSnapshot()
                    .map(snapshot -> compareCheckpoint(snapshot.manifest().getCheckpoint(), "loaded"))
                    .orElse(null);
            verifiedCount = 0;
            var chain = new OutputChain(start.cluster().getOutputHash());
            var cursor =
                    new EntryCursor(history.getLog(), history.getStartAddress().index());
            long startNs = System.nanoTime();
            LogEntry entry;
            while (mismatch == null
                    && (entry = cursor.readNextEntry()) != null
                    && entry.getPosition() <= lastPosition) {
                output.clear();
                if (machine.applyEntry(entry, output)) {
                    chain.appendOutputs(
                            entry.getPosition(),
                            machine.getState().getTimeMs(),
                            output.getArray(),
                            0,
                            output.getLength());
                    observer.accept(entry, output);
                    mismatch = checkEntry(entry, machine, chain);
                }
            }
            return new Report(
                    machine.getState(),
                    verifiedEpoch,
                    verifiedCount,
                    messageCount,
                    System.nanoTime() - startNs - digestDurationNs,
                    mismatch);
        }
    }

    private @Nullable String checkEntry(LogEntry entry, StateMachine machine, OutputChain chain) {
        messageCount += RequestCounter.countRequests(entry);
        if (entry.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH
                && entry.getExpectedHashPrefix() != chain.getHashPrefix()) {
            return "the output hash at position=" + entry.getPosition()
                    + " differs from the one that the previous cluster verified";
        }
        if (!entry.getKind().isEpochEnd()) {
            return null;
        }
        long startNs = System.nanoTime();
        StateEncoder.EncodedState state = encodeState(machine, chain);
        String mismatch = state.violations().isEmpty()
                ? compareCheckpoint(state.manifest().getCheckpoint(), "reproduced")
                : "the audit of epoch=" + state.manifest().getEpoch() + " failed: "
                        + String.join("; ", state.violations());
        digestDurationNs += System.nanoTime() - startNs;
        return mismatch;
    }

    private StateEncoder.EncodedState encodeState(StateMachine machine, OutputChain chain) {
        try (FrozenState frozen = machine.getEngine().freeze()) {
            var encoder = new StateEncoder(new FrozenEpoch(
                    history.getStartAddress(), new ClusterChunk(machine.getState(), chain.copyHash()), frozen));
            var buffer = new ExpandableArrayBuffer();
            while (encoder.encodeNextChunk(buffer) != null) {
                // The encoder keeps each chunk's hash, and the bytes are not needed.
            }
            return encoder.finishEncoding(history.getExchangeId());
        }
    }

    private @Nullable String compareCheckpoint(Checkpoint actual, String matchStatus) {
        Optional<Checkpoint> expected = expectedCheckpoints.apply(actual.epoch());
        if (expected.isPresent() && !expected.get().equals(actual)) {
            return "epoch=" + actual.epoch() + " differs from its signed checkpoint:\n  expected " + expected.get()
                    + "\n  actual   " + actual;
        }
        if (expected.isPresent()) {
            verifiedEpoch = actual.epoch();
            verifiedCount++;
        }
        out.println("epoch=" + actual.epoch() + " position=" + actual.inputPosition() + " state_digest="
                + actual.stateDigest() + " status=" + (expected.isPresent() ? matchStatus : "no_checkpoint"));
        return null;
    }
}
