package com.lucerna.exchange.engine.factory;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.fuzzing.Mutator;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The engine reads inputs, queries and chunks through raw addresses, so a missing check would stop every operator. */
class EngineFuzzTest {
    private static final Genesis GENESIS = new Genesis("test", new byte[Genesis.PUBLIC_KEY_LENGTH], 1_000);
    private static final SignatureVerifier VERIFIER = (_, _, _) -> true;

    private final Engine engine = Engines.createEngine(GENESIS, VERIFIER, RulesVersion.CURRENT);
    private final Mutator mutator = new Mutator(1);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FrozenState.MAX_CHUNK_LENGTH]);
    private int mutatedBatchCount;

    @AfterEach
    void closeEngine() {
        engine.close();
    }

    /** Each batch and query of a valid history is followed by mutants of it, whose outputs are dropped. */
    @Test
    void mutatedInputsAndQueriesKeepTheStateConsistent() {
        var fuzzedEngine = (Engine) Proxy.newProxyInstance(
                Engine.class.getClassLoader(), new Class<?>[] {Engine.class}, (_, method, arguments) -> {
                    if (method.getName().equals("execute")) {
                        executeMutant((long) arguments[0], (long) arguments[1], copyInput(arguments, 2));
                    } else if (method.getName().equals("query")) {
                        queryMutants((int) arguments[0], copyInput(arguments, 1));
                    }
                    return method.invoke(engine, arguments);
                });
        new WarmUpHistory(fuzzedEngine).executeBatches(10_000);

        assertThat(mutatedBatchCount).isGreaterThan(5_000);
        try (FrozenState view = engine.freeze()) {
            encodeChunks(view);
            assertThat(view.getAudit().violations()).isEmpty();
        }
    }

    @Test
    void mutatedChunkIsLoadedOrRejectedAsMalformed() {
        new WarmUpHistory(engine).executeBatches(60);
        List<byte[]> chunks;
        try (FrozenState view = engine.freeze()) {
            chunks = encodeChunks(view);
        }
        int rejectedCount = 0;
        for (int round = 0; round < 1_000; round++) {
            List<byte[]> mutants = new ArrayList<>(chunks);
            int index = round % chunks.size();
            mutants.set(index, mutator.mutateBytes(chunks.get(index)));
            try (EngineRestorer restorer = Engines.startRestore(VERIFIER, RulesVersion.CURRENT)) {
                mutants.forEach(chunk -> restorer.addChunk(new UnsafeBuffer(chunk), 0, chunk.length));
                restorer.finishRestore().close();
            } catch (StateFormatException _) {
                rejectedCount++;
            }
        }
        assertThat(rejectedCount).isBetween(300, 950);
    }

    private void executeMutant(long position, long timeMs, byte[] inputs) {
        // The first batches list the markets and log the sessions in.
        if (position > 10 && inputs.length > 0) {
            byte[] mutant = mutator.mutateBytes(inputs);
            engine.execute(position, timeMs, new UnsafeBuffer(mutant), 0, mutant.length, new OutputBuffer(0));
            mutatedBatchCount++;
        }
    }

    private void queryMutants(int accountId, byte[] query) {
        for (int count = 0; count < 5; count++) {
            byte[] mutant = mutator.mutateBytes(query);
            assertThat(engine.query(accountId, new UnsafeBuffer(mutant), 0, mutant.length, buffer, 0))
                    .isPositive();
        }
    }

    /** Copies the bytes that a buffer, an offset and a length at {@code bufferIndex} describe. */
    private static byte[] copyInput(Object[] arguments, int bufferIndex) {
        byte[] bytes = new byte[(int) arguments[bufferIndex + 2]];
        ((DirectBuffer) arguments[bufferIndex]).getBytes((int) arguments[bufferIndex + 1], bytes);
        return bytes;
    }

    private List<byte[]> encodeChunks(FrozenState view) {
        List<byte[]> chunks = new ArrayList<>();
        for (int length; (length = view.encodeNextChunk(buffer, 0)) > 0; ) {
            chunks.add(Arrays.copyOf(buffer.byteArray(), length));
        }
        return chunks;
    }
}
