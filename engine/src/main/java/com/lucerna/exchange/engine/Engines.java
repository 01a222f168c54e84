package com.lucerna.exchange.engine;

/** Creates and restores engines. */
@SuppressWarnings("DoNotCallSuggester")
public final class Engines {
    private Engines() {}

    /** Returns an engine in the genesis state. It costs well under a millisecond and a few hundred KiB. */
    public static Engine createEngine(Genesis genesis, SignatureVerifier verifier, int rulesVersion) {
        throw new UnsupportedOperationException("the engine is not implemented yet");
    }

    /** Starts rebuilding an engine from the chunks of a {@link FrozenState}. */
    public static EngineRestorer startRestore(SignatureVerifier verifier, int rulesVersion) {
        throw new UnsupportedOperationException("the engine is not implemented yet");
    }
}
