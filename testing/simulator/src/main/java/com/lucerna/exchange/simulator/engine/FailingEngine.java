package com.lucerna.exchange.simulator.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.faults.DelegatingEngine;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/** An engine that throws at one input position, as a build with a defect would. */
public final class FailingEngine extends DelegatingEngine {
    private final LongSupplier failingPosition;

    public FailingEngine(Engine delegate, LongSupplier failingPosition) {
        super(delegate);
        this.failingPosition = failingPosition;
    }

    @Override
    public void execute(long position, long timeMs, DirectBuffer inputs, int offset, int length, OutputBuffer output) {
        if (position == failingPosition.getAsLong()) {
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
