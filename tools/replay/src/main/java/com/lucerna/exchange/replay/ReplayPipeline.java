package com.lucerna.exchange.replay;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.operator.execution.EngineAgent;
import com.lucerna.exchange.operator.execution.FeedQueries;
import com.lucerna.exchange.operator.execution.HashStage;
import com.lucerna.exchange.operator.execution.Pipeline;
import com.lucerna.exchange.operator.execution.Slot;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.replication.snapshot.Futures;
import com.lucerna.exchange.replication.state.StateMachine;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.AgentLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.SystemNanoClock;

/** An operator's {@link Pipeline}, with its engine and its hashing on threads of their own. The creating thread submits and consumes the slots. */
final class ReplayPipeline implements AutoCloseable {
    private final Pipeline pipeline = new Pipeline(OperatorSettings.DEFAULT.pipelineSlotCount());
    private final Thread owner = Thread.currentThread();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private final AgentLoop engineLoop = new AgentLoop("engine", failure::completeExceptionally);
    private final AgentLoop hashLoop = new AgentLoop("hasher", failure::completeExceptionally);
    private final HashStage hashStage = new HashStage(pipeline, hashLoop::wake, this::wakeOwner);
    private final Consumer<Slot> consumer;

    /** Takes ownership of {@code machine}. {@code consumer} gets each slot once it has its output hash. */
    ReplayPipeline(StateMachine machine, byte[] outputHash, Consumer<Slot> consumer) {
        this.consumer = consumer;
        Slot slot = pipeline.claimSlot(Slot.Kind.LOAD, 0, 0);
        slot.setMachine(machine, outputHash);
        pipeline.markSubmitted(slot);
        engineLoop.start(new EngineAgent(
                pipeline, new FeedQueries(2), SystemNanoClock.INSTANCE, this::wakeOwner, new Metrics()));
        hashLoop.start(hashStage);
    }

    /** Consumes slots while the pipeline is full, and then adds one. */
    void submitSlot(Slot.Kind kind, DirectBuffer input, int offset, int length) {
        while (!pipeline.canSubmit()) {
            consumeSlots();
        }
        Slot slot = pipeline.claimSlot(kind, 0, 0);
        slot.accountId = 0;
        pipeline.putInput(slot, input, offset, length);
        pipeline.markSubmitted(slot);
    }

    /** Consumes all submitted slots. The engine is then idle. */
    void drainSlots() {
        while (pipeline.getPublishedCount() < pipeline.getSubmittedCount()) {
            consumeSlots();
        }
    }

    private void consumeSlots() {
        if (failure.isDone()) {
            Futures.awaitResult(failure);
        }
        engineLoop.wake();
        int workCount = hashStage.hashOrDelegateSlots(/* isReplaying= */ true);
        for (Slot slot; (slot = pipeline.peekUnhashed()) != null; workCount++) {
            try (FrozenState _ = slot.frozenEngine) {
                consumer.accept(slot);
            } finally {
                slot.frozenEngine = null;
            }
            pipeline.markHashed(slot);
            pipeline.markReleased(slot);
            pipeline.markPublished();
        }
        if (workCount == 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    private void wakeOwner() {
        LockSupport.unpark(owner);
    }

    @Override
    public void close() {
        engineLoop.close();
        hashLoop.close();
        pipeline.closeFrozenViews();
    }
}
