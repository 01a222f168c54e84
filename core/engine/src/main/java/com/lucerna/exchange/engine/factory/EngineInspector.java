package com.lucerna.exchange.engine.factory;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.snapshot.InvariantChecker;

/** What tests do to an engine between batches. Each method needs an engine from {@link Engines}, and changes no result. */
public final class EngineInspector {
    private EngineInspector() {}

    /** See {@link InvariantChecker}. */
    public static void checkInvariants(Engine engine) {
        InvariantChecker.checkState(((TradingEngine) engine).getState());
    }

    /** Frees every unused position record, which an engine does by itself only in a large table. */
    public static void sweepPositions(Engine engine) {
        ((TradingEngine) engine).getState().positionSweeper.sweepTable();
    }
}
