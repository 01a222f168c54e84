package com.lucerna.exchange.operator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.BatchList;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.replica.LeaderFixture;
import com.lucerna.exchange.replication.state.ClusterState;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.OutputChain;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.AgentLoop;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs of batches and delegated hashing must give the outputs and hashes of one entry at a time. */
final class BacklogExecutionTest {
    private static final int ENTRY_COUNT = 6_000;
    private static final int LARGE_OUTPUT_BYTES = 3 << 20;

    private final AtomicInteger longestRunCount = new AtomicInteger();
    private final AtomicInteger delegationCount = new AtomicInteger();
    private final AtomicInteger partialRunCount = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true"})
    void backlogHasTheHashesOfSerialExecution(long seed, boolean hasAnnotations) {
        var random = new SplittableRandom(seed);
        List<LogEntry> entries = createEntries(random);

        List<Long> actualPrefixes = executeInPipeline(entries, random, hasAnnotations);

        assertThat(actualPrefixes).isEqualTo(executeSerially(entries));
        assertThat(longestRunCount.get()).isGreaterThan(10);
        assertThat(partialRunCount.get()).isPositive();
        assertThat(delegationCount.get()).isPositive();
    }

    /** Some entries repeat a position and have no effect, and log times also go back. */
    private static List<LogEntry> createEntries(SplittableRandom random) {
        List<LogEntry> entries = new ArrayList<>();
        for (long position = 0; entries.size() < ENTRY_COUNT; ) {
            position += position > 0 && random.nextInt(500) == 0 ? 0 : 1;
            byte[] bytes = new byte[LogEntry.HEADER_BYTES + random.nextInt(1_000)];
            random.nextBytes(bytes);
            var buffer = new UnsafeBuffer(bytes);
            LogEntry.putHeader(buffer, 0, EntryKind.BATCH, 1, position, position + random.nextInt(10));
            entries.add(new LogEntry().wrap(buffer, 0, bytes.length));
        }
        return entries;
    }

    private List<Long> executeSerially(List<LogEntry> entries) {
        var chain = new OutputChain(new byte[OutputChain.HASH_BYTES]);
        List<Long> prefixes = new ArrayList<>();
        try (StateMachine machine = createMachine()) {
            for (LogEntry entry : entries) {
                var output = new OutputBuffer(0);
                if (machine.applyEntry(entry, output)) {
                    chain.appendOutputs(
                            entry.getPosition(),
                            machine.getState().getTimeMs(),
                            output.getArray(),
                            0,
                            output.getLength());
                }
                prefixes.add(chain.getHashPrefix());
            }
        }
        return prefixes;
    }

    private List<Long> executeInPipeline(List<LogEntry> entries, SplittableRandom random, boolean hasAnnotations) {
        var pipeline = new Pipeline(4096);
        var engine = new EngineAgent(pipeline, new FeedQueries(2), () -> 0, () -> {}, new Metrics());
        List<Long> prefixes = new ArrayList<>();
        try (var hashLoop = new AgentLoop("hasher", Throwable::printStackTrace)) {
            var hashStage = new HashStage(pipeline, delegationCount::incrementAndGet, () -> {});
            hashLoop.start(hashStage);
            Slot load = pipeline.claimSlot(Slot.Kind.LOAD, 0, 0);
            load.setMachine(createMachine(), new byte[OutputChain.HASH_BYTES]);
            pipeline.markSubmitted(load);
            int submittedCount = 0;
            for (Iterator<LogEntry> remaining = entries.iterator(); prefixes.size() < entries.size(); ) {
                // In the first half each burst is long and waits for the last, so that its runs do not depend on the
                // hasher's speed.
                int firstHalfCount = submittedCount == prefixes.size() ? 300 + random.nextInt(300) : 0;
                for (int count = submittedCount > ENTRY_COUNT / 2 ? random.nextInt(600) : firstHalfCount;
                        count > 0 && remaining.hasNext() && pipeline.canSubmit();
                        count--) {
                    submittedCount++;
                    LogEntry entry = remaining.next();
                    Slot slot = pipeline.claimSlot(Slot.Kind.ENTRY, 0, 0);
                    pipeline.putInput(slot, entry.getBuffer(), 0, entry.getLength());
                    pipeline.markSubmitted(slot);
                    if (hasAnnotations && pipeline.canSubmit()) {
                        pipeline.markSubmitted(pipeline.claimSlot(Slot.Kind.RAFT_ENTRY, 0, 0));
                    }
                }
                engine.doWork();
                hashStage.hashOrDelegateSlots(/* isReplaying= */ random.nextBoolean());
                for (Slot slot; (slot = pipeline.peekUnhashed()) != null; pipeline.markPublished()) {
                    if (slot.kind == Slot.Kind.ENTRY) {
                        prefixes.add(slot.getHashPrefix());
                    } else if (slot.kind == Slot.Kind.RAFT_ENTRY) {
                        assertThat(slot.getHashPrefix()).isEqualTo(prefixes.getLast());
                        assertThat(slot.position)
                                .isEqualTo(entries.get(prefixes.size() - 1).getPosition());
                    }
                    pipeline.markHashed(slot);
                    pipeline.markReleased(slot);
                }
            }
        } finally {
            engine.onClose();
        }
        return prefixes;
    }

    /** The engine outputs each batch's inputs and log time, and megabytes at eight consecutive positions of each 400. */
    private StateMachine createMachine() {
        Engine delegate = Engines.createEngine(
                LeaderFixture.createSpec().createGenesis(), (_, _, _) -> false, RulesVersion.CURRENT);
        var engine = (Engine) Proxy.newProxyInstance(
                Engine.class.getClassLoader(),
                new Class<?>[] {Engine.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "execute" -> {
                        var output = (OutputBuffer) arguments[5];
                        output.appendBytes((DirectBuffer) arguments[2], (int) arguments[3], (int) arguments[4]);
                        var trailer = new UnsafeBuffer(
                                new byte[(long) arguments[0] % 400 / 8 == 25 ? LARGE_OUTPUT_BYTES : Long.BYTES]);
                        trailer.putLong(0, (long) arguments[1]);
                        output.appendBytes(trailer, 0, trailer.capacity());
                        yield null;
                    }
                    case "executeBatches" -> {
                        int batchCount = (int) InvocationHandler.invokeDefault(proxy, method, arguments);
                        longestRunCount.accumulateAndGet(batchCount, Math::max);
                        partialRunCount.addAndGet(batchCount < ((BatchList) arguments[0]).getBatchCount() ? 1 : 0);
                        yield batchCount;
                    }
                    default -> method.invoke(delegate, arguments);
                });
        return new StateMachine(ClusterState.createGenesis(1, RulesVersion.CURRENT), engine);
    }
}
