package com.lucerna.exchange.engine;

import com.lucerna.exchange.engine.state.ExchangeState;

/** Creates and restores engines. */
public final class Engines {
    private Engines() {}

    /** Returns an engine in the genesis state. It costs well under a millisecond and a few hundred KiB. */
    public static Engine createEngine(Genesis genesis, SignatureVerifier verifier, int rulesVersion) {
        ExchangeState state = new ExchangeState(RulesVersion.checkSupported(rulesVersion));
        state.applyGenesis(genesis);
        return new TradingEngine(state, verifier);
    }

    /** Starts rebuilding an engine from the chunks of a {@link FrozenState}. */
    public static EngineRestorer startRestore(SignatureVerifier verifier, int rulesVersion) {
        return new ChunkRestorer(verifier, RulesVersion.checkSupported(rulesVersion));
    }
}
