package com.lucerna.exchange.operator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.OutputBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PipelineTest {
    private static final int SLOT_COUNT = 64;
    private static final int ENTRY_COUNT = 10_000;

    private final Pipeline pipeline = new Pipeline(SLOT_COUNT);
    private final UnsafeBuffer input = new UnsafeBuffer(new byte[Long.BYTES]);

    @Test
    void passesEverySlotThroughThreeThreadsInOrder() throws InterruptedException {
        List<Long> published = new ArrayList<>();
        Thread engine = startStage(pipeline::peekUnexecuted, slot -> {
            OutputBuffer output = pipeline.claimOutputBlock();
            int offset = output.appendRecord(0, 0, Long.BYTES);
            output.getBuffer().putLong(offset, -slot.getInput().getLong(0));
            slot.setOutput(output, offset, output.getLength());
            pipeline.markExecuted(1);
            pipeline.markChained();
        });
        Thread feed = startStage(pipeline::peekUnpublished, slot -> {
            published.add(-slot.getOutput().getLong(0));
            pipeline.markPublished();
        });
        while (pipeline.getReleasedCount() < ENTRY_COUNT) {
            while (pipeline.getSubmittedCount() < ENTRY_COUNT && pipeline.canSubmit()) {
                submitEntry();
            }
            for (Slot slot; (slot = pipeline.peekUnhashed()) != null; ) {
                pipeline.markHashed(slot);
                pipeline.markReleased(slot);
            }
            LockSupport.parkNanos(1000);
        }
        engine.join();
        feed.join();
        assertThat(published).hasSize(ENTRY_COUNT).isSorted().doesNotHaveDuplicates();
    }

    @Test
    void reportsAFullBacklogBeforeSubmissionStops() {
        while (pipeline.canSubmit()) {
            submitEntry();
            pipeline.markExecuted(1);
            pipeline.markChained();
            pipeline.markHashed(Objects.requireNonNull(pipeline.peekUnhashed()));
        }
        assertThat(pipeline.getSubmittedCount()).isEqualTo(SLOT_COUNT);
        assertThat(pipeline.isUnreleasedBacklogFull()).isTrue();
        assertThat(pipeline.peekUnpublished()).isNull();
    }

    @Test
    void boundsTheOutputOfAReplayThatCannotBeVerifiedYet() {
        int outputBytes = 48 << 20;
        while (pipeline.canSubmit()) {
            submitEntry();
        }
        for (Slot slot; (slot = pipeline.peekUnexecuted()) != null; pipeline.markExecuted(1)) {
            OutputBuffer output = pipeline.claimOutputBlock();
            while (output.getLength() < outputBytes) {
                output.appendRecord(0, 0, 1024);
            }
            slot.setOutput(output, 0, output.getLength());
            pipeline.markChained();
        }
        assertThat(pipeline.getExecutedCount())
                .isLessThan(pipeline.getSubmittedCount())
                .isEqualTo(Math.ceilDiv(Pipeline.MAX_UNPUBLISHED_OUTPUT_BYTES, outputBytes));

        for (Slot slot; (slot = pipeline.peekUnhashed()) != null; ) {
            pipeline.markHashed(slot);
        }
        while (pipeline.isUnreleasedBacklogFull()) {
            pipeline.markReleased(Objects.requireNonNull(pipeline.peekUnreleased()));
            pipeline.markPublished();
        }
        assertThat(pipeline.peekUnexecuted()).isNotNull();
    }

    private void submitEntry() {
        input.putLong(0, pipeline.getSubmittedCount());
        Slot slot = pipeline.claimSlot(Slot.Kind.ENTRY, 0, 0);
        pipeline.putInput(slot, input, 0, Long.BYTES);
        pipeline.markSubmitted(slot);
    }

    private static Thread startStage(Supplier<@Nullable Slot> source, Consumer<Slot> stage) {
        return Thread.ofPlatform().daemon().start(() -> {
            for (int count = 0; count < ENTRY_COUNT; ) {
                Slot slot = source.get();
                if (slot == null) {
                    LockSupport.parkNanos(1000);
                } else {
                    stage.accept(slot);
                    count++;
                }
            }
        });
    }
}
