package com.lucerna.exchange.benchmarks.engine;

import java.util.List;

/** One build's engine in a {@link BuildComparison}. Only this interface, its records and the JDK are shared between the builds. */
public interface EngineRunner {
    /** The arguments of {@code Engines.createEngine}. */
    record Start(String exchangeId, String adminPublicKeyHex, long epochLengthMs, int rulesVersion) {
        public Start withRulesVersion(int version) {
            return new Start(exchangeId, adminPublicKeyHex, epochLengthMs, version);
        }
    }

    /** The arguments of {@code Engine.execute}. */
    @SuppressWarnings("ArrayRecordComponent")
    record Batch(long position, long timeMs, byte[] inputs) {}

    /**
     * The outcome of one turn.
     *
     * @param messageCount the number of results
     * @param outputChecksum the CRC-32C of all outputs since the start
     */
    record Turn(long cpuNs, long messageCount, long outputChecksum) {}

    void startEngine(Start start);

    Turn executeTurn(List<Batch> batches);

    /** Closes the engine, and returns the digest of its final state. */
    String finishRun();
}
