package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import com.lucerna.exchange.replication.state.RejectedBatch;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;

/** An engine that throws in one batch, as a build with a defect would. */
public final class FailingEngine extends DelegatingEngine {
    private final LongPredicate isFailingPosition;
    private final LongPredicate isFailingOutsideRequests;

    /** {@code isFailingPosition} is asked about each batch with a request that is not rejected, and {@code isFailingOutsideRequests} about every batch. */
    public FailingEngine(Engine delegate, LongPredicate isFailingPosition, LongPredicate isFailingOutsideRequests) {
        super(delegate);
        this.isFailingPosition = isFailingPosition;
        this.isFailingOutsideRequests = isFailingOutsideRequests;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        if (isFailingOutsideRequests.test(position)
                || (!RejectedBatch.listLiveRequests(inputs, offset, length).isEmpty()
                        && isFailingPosition.test(position))) {
            throw new InjectedException(position);
        }
        delegate.execute(position, timeMs, inputs, offset, length, output);
    }

    /** Distinguishes the injected failure from a real one. */
    public static final class InjectedException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private InjectedException(long position) {
            super("injected failure at position=" + position);
        }
    }
}
