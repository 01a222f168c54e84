package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.replication.snapshot.FrozenEpoch;
import com.lucerna.exchange.replication.snapshot.Futures;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.MemoryMaintainer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.snapshot.StateEncoder;
import com.lucerna.exchange.replication.state.BacklogPrefetcher;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Re-executes a recorded history, and compares each epoch's checkpoint with the expected one. Reading, executing and hashing run on three threads. */
final class Replayer {
    private static final int GROUP_COUNT = 64;
    private static final int MAX_UNHASHED_GROUP_COUNT = 16;

    private final ReplaySource history;
    private final LongFunction<Optional<Checkpoint>> expectedCheckpoints;
    private final PrintWriter out;
    private volatile @Nullable String mismatch;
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
            int maxAccountId,
            int maxKeyId,
            long depositCursor,
            long depositedTotal,
            long verifiedEpoch,
            int verifiedCount,
            long messageCount,
            long executionNs,
            @Nullable String mismatch) {}

    /** Gets each entry that takes effect and its output records, in order, on the hashing thread. */
    interface Observer {
        void observeEntry(LogEntry entry, byte[] outputs, int offset, int length);
    }

    Replayer(ReplaySource history, LongFunction<Optional<Checkpoint>> expectedCheckpoints, PrintWriter out) {
        this.history = history;
        this.expectedCheckpoints = expectedCheckpoints;
        this.out = out;
    }

    /** Replays up to {@code lastPosition}. */
    Report replayHistory(long lastPosition, Observer observer) {
        RestoredEpoch start = history.loadStartState();
        try (var machine = new StateMachine(start.cluster().copyState(), start.engine());
                var _ = new MemoryMaintainer(start.engine()::maintainMemory, 1);
                ExecutorService reader = Executors.newSingleThreadExecutor();
                ExecutorService hasher = Executors.newSingleThreadExecutor()) {
            mismatch = history.findStartCheckpoint()
                    .map(checkpoint -> compareCheckpoint(checkpoint, "loaded"))
                    .orElse(null);
            verifiedCount = 0;
            var chain = new OutputChain(start.cluster().getOutputHash());
            ReplaySource.Entries cursor = history.openEntries();
            long startNs = System.nanoTime();
            executeGroups(
                    machine,
                    chain,
                    group -> CompletableFuture.supplyAsync(() -> group.readEntries(cursor, lastPosition), reader),
                    group -> CompletableFuture.supplyAsync(() -> hashOutputs(group, chain, observer), hasher));
            ExchangeReplyDecoder exchange = queryExchange(machine.getEngine());
            return new Report(
                    machine.getState(),
                    exchange.maxAccountId(),
                    exchange.maxKeyId(),
                    exchange.depositCursor(),
                    exchange.depositedTotal(),
                    verifiedEpoch,
                    verifiedCount,
                    messageCount,
                    System.nanoTime() - startNs - digestDurationNs,
                    mismatch);
        }
    }

    /** Each stage starts its work on a thread of its own, which takes the groups in order. */
    private void executeGroups(
            StateMachine machine,
            OutputChain chain,
            Function<EntryGroup, CompletableFuture<EntryGroup>> readStage,
            Function<EntryGroup, CompletableFuture<EntryGroup>> hashStage) {
        Deque<CompletableFuture<EntryGroup>> reading = new ArrayDeque<>();
        Deque<CompletableFuture<EntryGroup>> hashing = new ArrayDeque<>();
        for (int i = 0; i < GROUP_COUNT; i++) {
            reading.add(readStage.apply(new EntryGroup()));
        }
        var prefetcher = new BacklogPrefetcher();
        while (mismatch == null) {
            EntryGroup group = Futures.awaitResult(reading.remove());
            if (group.getSteps().isEmpty()) {
                break;
            }
            group.executeEntries(machine, prefetcher);
            hashing.add(hashStage.apply(group));
            boolean hasEndedEpoch = group.hasEndedEpoch();
            while (hashing.size() > (hasEndedEpoch ? 0 : MAX_UNHASHED_GROUP_COUNT)) {
                reading.add(readStage.apply(Futures.awaitResult(hashing.remove())));
            }
            if (hasEndedEpoch && mismatch == null) {
                mismatch = checkEpoch(machine, chain);
            }
        }
        hashing.forEach(Futures::awaitResult);
    }

    private EntryGroup hashOutputs(EntryGroup group, OutputChain chain, Observer observer) {
        for (EntryGroup.Step step : group.getSteps()) {
            if (mismatch != null || !step.hasEffect) {
                continue;
            }
            LogEntry entry = step.entry;
            chain.appendOutputs(
                    entry.getPosition(), step.timeMs, group.getOutputs(), step.outputOffset, step.outputLength);
            observer.observeEntry(entry, group.getOutputs(), step.outputOffset, step.outputLength);
            messageCount += step.requestCount;
            if (entry.getExpectedHashPrefix() != LogEntry.NO_EXPECTED_HASH
                    && entry.getExpectedHashPrefix() != chain.getHashPrefix()) {
                mismatch = "the output hash at position=" + entry.getPosition()
                        + " differs from the one that the previous cluster verified";
            }
        }
        return group;
    }

    private @Nullable String checkEpoch(StateMachine machine, OutputChain chain) {
        long startNs = System.nanoTime();
        StateEncoder.EncodedState state = encodeState(machine, chain);
        String difference = state.violations().isEmpty()
                ? compareCheckpoint(state.manifest().getCheckpoint(), "reproduced")
                : "the audit of epoch=" + state.manifest().getEpoch() + " failed: "
                        + String.join("; ", state.violations());
        digestDurationNs += System.nanoTime() - startNs;
        return difference;
    }

    private StateEncoder.EncodedState encodeState(StateMachine machine, OutputChain chain) {
        try (FrozenState frozen = machine.getEngine().freeze()) {
            var encoder = new StateEncoder(new FrozenEpoch(
                    new LogAddress(machine.getState().getGeneration(), 0, 0),
                    new ClusterChunk(machine.getState(), chain.copyHash()),
                    frozen));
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

    private static ExchangeReplyDecoder queryExchange(Engine engine) {
        var query = new MessageListWriter();
        query.end(query.begin(new ExchangeQueryEncoder()));
        var reply = new UnsafeBuffer(new byte[Engine.MAX_REPLY_LENGTH]);
        engine.query(
                0, query.getBuffer(), MessageList.LENGTH_BYTES, query.getLength() - MessageList.LENGTH_BYTES, reply, 0);
        return Messages.wrapDecoder(new ExchangeReplyDecoder(), reply, 0);
    }
}
