package com.lucerna.exchange.operator.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.OutputRecord;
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
            int offset = slot.getOutput().appendRecord(0, 0, Long.BYTES);
            slot.getOutput().getBuffer().putLong(offset, -slot.getInput().getLong(0));
            pipeline.markExecuted();
        });
        Thread feed = startStage(pipeline::peekUnpublished, slot -> {
            published.add(-slot.getOutput().getBuffer().getLong(OutputRecord.HEADER_BYTES));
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
            pipeline.markExecuted();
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
        for (Slot slot; (slot = pipeline.peekUnexecuted()) != null; pipeline.markExecuted()) {
            while (slot.getOutput().getLength() < outputBytes) {
                slot.getOutput().appendRecord(0, 0, 1024);
            }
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
        slot.putInput(input, 0, Long.BYTES);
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
