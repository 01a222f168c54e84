package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.MarginWaivers;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.feed.RequestCounter;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.MemoryMaintainer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.MarginWaiverSearch;
import com.lucerna.exchange.replication.state.StateMachine;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Re-executes a recorded history, and compares each epoch's checkpoint with the expected one. */
final class Replayer {
    private final ReplaySource history;
    private final LongFunction<Optional<Checkpoint>> expectedCheckpoints;
    private final PrintWriter out;
    private final LogEntry executedEntry = new LogEntry();
    private final UnsafeBuffer exchangeReply = new UnsafeBuffer(new byte[Engine.MAX_REPLY_LENGTH]);
    private final MarginWaiverSearch waiverSearch = new MarginWaiverSearch();
    private @Nullable String mismatch;
    private long checkedPosition;
    /** The last position through which the outputs are known to equal the recorded ones. */
    private long matchedPosition;

    private long messageCount;
    private long digestDurationNs;
    private long verifiedEpoch;
    private int verifiedCount;
    private Consumer<Engine> finalStateReader = _ -> {};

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
            int maxAccountId,
            int maxKeyId,
            int maxEngineAccountId,
            int maxEngineKeyId,
            long depositCursor,
            long depositedTotal,
            long verifiedEpoch,
            int verifiedCount,
            long messageCount,
            long executionNs,
            @Nullable String mismatch) {}

    /** Gets each entry that takes effect and its output records, in order. */
    interface Observer {
        void observeEntry(LogEntry entry, byte[] outputs, int offset, int length);
    }

    Replayer(ReplaySource history, LongFunction<Optional<Checkpoint>> expectedCheckpoints, PrintWriter out) {
        this.history = history;
        this.expectedCheckpoints = expectedCheckpoints;
        this.out = out;
    }

    /** Sets what reads the engine after the last entry. */
    Replayer setFinalStateReader(Consumer<Engine> reader) {
        finalStateReader = reader;
        return this;
    }

    /**
     * Replays up to {@code lastPosition}, and again after a mismatch that other {@link MarginWaivers} may explain. Only the first
     * attempt, which has this build's own outputs, goes to {@code observer}.
     */
    Report replayHistory(long lastPosition, Observer observer) {
        Report report = runAttempt(lastPosition, observer);
        while (mismatch != null && waiverSearch.reviseWaivers(matchedPosition, checkedPosition)) {
            out.println("replaying with other margin waivers after a mismatch at position=" + checkedPosition);
            report = runAttempt(lastPosition, (_, _, _, _) -> {});
        }
        return report;
    }

    /** Returns the waivers with which {@code source} reproduces {@code checkpoint}. Only a start before rules version 6 takes a replay. */
    static MarginWaivers findWaivers(ReplaySource source, Checkpoint checkpoint) {
        var replayer = new Replayer(
                source,
                epoch -> Optional.of(checkpoint).filter(_ -> epoch == checkpoint.epoch()),
                new PrintWriter(Writer.nullWriter()));
        if (source.findStartCheckpoint().orElse(checkpoint).rulesVersion() <= RulesVersion.V5) {
            replayer.replayHistory(checkpoint.inputPosition(), (_, _, _, _) -> {});
        }
        return replayer.waiverSearch.startAttempt();
    }

    private Report runAttempt(long lastPosition, Observer observer) {
        RestoredEpoch start = history.loadStartState();
        start.engine().setMarginWaivers(waiverSearch.startAttempt());
        checkedPosition = start.cluster().copyState().getPosition();
        matchedPosition = checkedPosition;
        messageCount = 0;
        digestDurationNs = 0;
        var machine = new StateMachine(start.cluster().copyState(), start.engine());
        try (var pipeline = new ReplayPipeline(
                        machine, start.cluster().getOutputHash(), slot -> checkSlot(slot, observer));
                var _ = new MemoryMaintainer(start.engine()::maintainMemory, 1)) {
            mismatch = history.findStartCheckpoint()
                    .map(checkpoint -> compareCheckpoint(checkpoint, "loaded"))
                    .orElse(null);
            verifiedCount = 0;
            ReplaySource.Entries cursor = history.openEntries();
            long startNs = System.nanoTime();
            submitEntries(cursor, lastPosition, pipeline);
            ExchangeReplyDecoder exchange = queryExchange(pipeline);
            finalStateReader.accept(start.engine());
            return new Report(
                    machine.getState(),
                    exchange.maxAccountId(),
                    exchange.maxKeyId(),
                    exchange.maxEngineAccountId(),
                    exchange.maxEngineKeyId(),
                    exchange.depositCursor(),
                    exchange.depositedTotal(),
                    verifiedEpoch,
                    verifiedCount,
                    messageCount,
                    System.nanoTime() - startNs - digestDurationNs,
                    mismatch);
        }
    }

    private void submitEntries(ReplaySource.Entries cursor, long lastPosition, ReplayPipeline pipeline) {
        for (LogEntry entry;
                mismatch == null && (entry = cursor.readNextEntry()) != null && entry.getPosition() <= lastPosition; ) {
            pipeline.submitSlot(Slot.Kind.ENTRY, entry.getBuffer(), entry.getOffset(), entry.getLength());
            if (entry.getKind().isEpochEnd()) {
                // The engine takes no snapshot while its last one is open.
                pipeline.drainSlots();
            }
        }
    }

    private void checkSlot(Slot slot, Observer observer) {
        DirectBuffer output = slot.getOutput();
        if (slot.kind == Slot.Kind.QUERY) {
            exchangeReply.putBytes(0, output, 0, output.capacity());
        }
        if (mismatch != null || !slot.hasEffect) {
            return;
        }
        LogEntry entry = executedEntry.wrap(slot.getInput(), 0, slot.inputLength);
        observer.observeEntry(entry, output.byteArray(), output.wrapAdjustment(), output.capacity());
        messageCount += RequestCounter.countRequests(entry);
        checkedPosition = entry.getPosition();
        if (entry.getExpectedHashPrefix() == slot.getHashPrefix()) {
            matchedPosition = checkedPosition;
        }
        if (entry.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH && matchedPosition != checkedPosition) {
            mismatch = "the output hash at position=" + entry.getPosition()
                    + " differs from the one that the previous cluster verified";
        } else if (slot.frozenEngine != null && slot.frozenCluster != null) {
            mismatch = checkEpoch(new FrozenEpoch(
                    new LogAddress(slot.frozenCluster.getGeneration(), 0, 0),
                    new ClusterChunk(slot.frozenCluster, slot.outputHash),
                    slot.frozenEngine));
        }
    }

    private @Nullable String checkEpoch(FrozenEpoch epoch) {
        long startNs = System.nanoTime();
        StateEncoder.EncodedState state = encodeState(epoch);
        String difference = state.violations().isEmpty()
                ? compareCheckpoint(state.manifest().getCheckpoint(), "reproduced")
                : "the audit of epoch=" + state.manifest().getEpoch() + " failed: "
                        + String.join("; ", state.violations());
        digestDurationNs += System.nanoTime() - startNs;
        return difference;
    }

    private StateEncoder.EncodedState encodeState(FrozenEpoch epoch) {
        var encoder = new StateEncoder(epoch);
        encoder.startThreads();
        var buffer = new ExpandableArrayBuffer();
        while (encoder.encodeNextChunk(buffer) != null) {
            // The encoder keeps each chunk's hash, and the bytes are not needed.
        }
        return encoder.finishEncoding(history.getExchangeId());
    }

    private @Nullable String compareCheckpoint(Checkpoint actual, String matchStatus) {
        Optional<Checkpoint> expected = expectedCheckpoints.apply(actual.epoch());
        if (expected.isPresent() && !expected.get().equals(actual)) {
            return "epoch=" + actual.epoch() + " differs from its signed checkpoint:\n  expected " + expected.get()
                    + "\n  actual   " + actual;
        }
        if (expected.isPresent()) {
            matchedPosition = actual.inputPosition();
            verifiedEpoch = actual.epoch();
            verifiedCount++;
        }
        out.println("epoch=" + actual.epoch() + " position=" + actual.inputPosition() + " state_digest="
                + actual.stateDigest() + " status=" + (expected.isPresent() ? matchStatus : "no_checkpoint"));
        return null;
    }

    private ExchangeReplyDecoder queryExchange(ReplayPipeline pipeline) {
        var query = new MessageListWriter();
        query.end(query.begin(new ExchangeQueryEncoder()));
        pipeline.submitSlot(
                Slot.Kind.QUERY,
                query.getBuffer(),
                MessageList.LENGTH_BYTES,
                query.getLength() - MessageList.LENGTH_BYTES);
        pipeline.drainSlots();
        return Messages.wrapDecoder(new ExchangeReplyDecoder(), exchangeReply, 0);
    }
}
