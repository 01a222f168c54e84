package com.lucerna.exchange.engine.factory;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.snapshot.StateLoader;
import com.lucerna.exchange.engine.state.ExchangeState;
import org.agrona.DirectBuffer;

/** Owns a state while its chunks are loaded, and then passes it to an engine. */
final class ChunkRestorer implements EngineRestorer {
    private final ExchangeState state;
    private final StateLoader loader;
    private final SignatureVerifier verifier;

    private boolean isOpen = true;

    ChunkRestorer(SignatureVerifier verifier, int rulesVersion) {
        this.verifier = verifier;
        state = new ExchangeState(rulesVersion);
        loader = new StateLoader(state);
    }

    @Override
    public void addChunk(DirectBuffer chunk, int offset, int length) {
        checkOpen();
        try {
            loader.loadChunk(chunk, offset, length);
        } catch (StateFormatException e) {
            // Part of the chunk may be loaded, so no retry could give the right state.
            close();
            throw e;
        }
    }

    @Override
    public Engine finishRestore() {
        checkOpen();
        loader.finishLoading();
        loader.close();
        isOpen = false;
        return new TradingEngine(state, verifier);
    }

    @Override
    public int maintainMemory() {
        // Both, because tasks that allocate from one table would otherwise all fault on the same page.
        return state.store.populateAhead() + (loader.runSharedTask() ? 1 : 0);
    }

    @Override
    public void close() {
        if (isOpen) {
            isOpen = false;
            loader.close();
            state.store.releaseReference();
        }
    }

    private void checkOpen() {
        if (!isOpen) {
            throw new IllegalStateException("the restore has finished, failed or been closed");
        }
    }
}
