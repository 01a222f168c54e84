package com.lucerna.exchange.engine.factory;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.state.ExchangeState;

/** Creates and restores engines. */
public final class Engines {
    private static final int WARM_UP_BATCH_COUNT = 10_000;

    private Engines() {}

    /** Returns an engine in the genesis state. It costs well under a millisecond and a few hundred KiB. */
    public static Engine createEngine(Genesis genesis, SignatureVerifier verifier, int rulesVersion) {
        ExchangeState state = new ExchangeState(RulesVersion.checkSupported(rulesVersion));
        state.applyGenesis(genesis);
        return new TradingEngine(state, verifier);
    }

    /**
     * Runs about 200,000 commands of every kind on a scratch engine, which takes about a second of CPU time. Call it once
     * when the process starts, so that the order path is compiled before traffic arrives and a first checkpoint or
     * liquidation does not deoptimize it.
     */
    public static void warmUpCompiler() {
        Genesis genesis = new Genesis("warm-up", new byte[Genesis.PUBLIC_KEY_LENGTH], 1);
        try (Engine engine = createEngine(genesis, (_, _, _) -> true, RulesVersion.CURRENT)) {
            new WarmUpHistory(engine).executeBatches(WARM_UP_BATCH_COUNT);
        }
    }

    /**
     * Lets this process hold 500 engines at once, where its address space holds about 150 of full capacity. Each
     * table of a later engine then ends at 16 GiB.
     */
    public static void reduceCapacity() {
        Region.limitCapacity(16L << 30);
    }

    /** Starts rebuilding an engine from the chunks of a {@link FrozenState}. */
    public static EngineRestorer startRestore(SignatureVerifier verifier, int rulesVersion) {

        return new ChunkRestorer(verifier, RulesVersion.checkSupported(rulesVersion));
    }
}
