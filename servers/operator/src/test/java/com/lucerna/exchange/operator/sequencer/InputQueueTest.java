package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class InputQueueTest {
    @Test
    void closesAnEntryBeforeItExceedsTheLargestList() {
        var inputs = new UnsafeBuffer(new byte[InputValidator.MAX_INPUTS_BYTES]);
        var queue = new InputQueue(512 << 10);

        queue.addInputs(inputs, 0, inputs.capacity() - 1);
        queue.addInputs(inputs, 0, 1);
        assertThat(queue.hasFullBatch()).isFalse();

        queue.addInputs(inputs, 0, 1);
        assertThat(queue.hasFullBatch()).isTrue();
    }
}
