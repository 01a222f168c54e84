package com.lucerna.exchange.simulator.runtime;

/** Unwinds an agent whose host lost power in the middle of a write. */
public final class PowerLossError extends Error {
    private static final long serialVersionUID = 1L;

    PowerLossError() {
        super("the power failed during a write", null, false, false);
    }
}
