package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.engine.factory.Engines;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Adapts the production {@link Engine}, and can replace it by one that is restored from its snapshot. */
public final class ProductionExecutor implements BatchExecutor {
    static {
        // Each thread of a differential run holds three engines.
        Engines.reduceCapacity();
    }

    private final SignatureVerifier verifier;
    private final OutputBuffer output = new OutputBuffer(1024);
    private final MutableDirectBuffer scratch = new ExpandableArrayBuffer();
    private Engine engine;

    public ProductionExecutor(Genesis genesis, SignatureVerifier verifier) {
        this.verifier = verifier;
        this.engine = Engines.createEngine(genesis, verifier, RulesVersion.CURRENT);
    }

    public Engine getEngine() {
        return engine;
    }

    @Override
    public byte[] executeBatch(long position, long timeMs, byte[] inputs) {
        output.clear();
        engine.execute(position, timeMs, new UnsafeBuffer(inputs), 0, inputs.length, output);
        return Arrays.copyOf(output.getArray(), output.getLength());
    }

    @Override
    public EncodedMessage answerQuery(int accountId, EncodedMessage query) {
        int length = engine.query(accountId, query.getBuffer(), 0, query.getLength(), scratch, 0);
        return new EncodedMessage(Arrays.copyOf(scratch.byteArray(), length));
    }

    /** Encodes all chunks of {@code frozenState}, closes it, and throws {@link IllegalStateException} if its audit fails. */
    public List<byte[]> encodeChunks(FrozenState frozenState) {
        try (frozenState) {
            List<byte[]> chunks = new ArrayList<>();
            for (int length; (length = frozenState.encodeNextChunk(scratch, 0)) > 0; ) {
                chunks.add(Arrays.copyOf(scratch.byteArray(), length));
            }
            if (!frozenState.getAudit().isPassed()) {
                throw new IllegalStateException(
                        "audit failed: violations=" + frozenState.getAudit().violations());
            }
            return chunks;
        }
    }

    /** Replaces the engine by one that is restored from its snapshot, and returns the snapshot's chunks. */
    public List<byte[]> restoreFromSnapshot() {
        return restoreFromSnapshot(0);
    }

    /** The same, while {@code threadCount} further threads run tasks of the restore. */
    public List<byte[]> restoreFromSnapshot(int threadCount) {
        List<byte[]> chunks = encodeChunks(engine.freeze());
        try (ScheduledExecutorService threads = Executors.newScheduledThreadPool(threadCount);
                EngineRestorer restorer = Engines.startRestore(verifier, engine.getRulesVersion())) {
            for (int count = 0; count < threadCount; count++) {
                var _ = threads.scheduleWithFixedDelay(restorer::maintainMemory, 0, 1, TimeUnit.NANOSECONDS);
            }
            chunks.forEach(chunk -> restorer.addChunk(new UnsafeBuffer(chunk), 0, chunk.length));
            Engine restoredEngine = restorer.finishRestore();
            engine.close();
            engine = restoredEngine;
        }
        return chunks;
    }

    @Override
    public boolean hasPendingWork() {
        return engine.hasPendingWork();
    }

    @Override
    public long getNextDeadlineMs() {
        return engine.getNextDeadlineMs();
    }

    @Override
    public int getMinRulesVersion() {
        return engine.getMinRulesVersion();
    }

    @Override
    public void setRulesVersion(int rulesVersion) {
        engine.setRulesVersion(rulesVersion);
    }

    @Override
    public void close() {
        engine.close();
    }
}
