package com.lucerna.exchange.benchmarks.engine;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.EngineRestorer;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.engine.factory.Engines;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes, hashes and restores states in memory. Each method closes the view and fails unless the audit passes. */
final class Snapshots {
    private static final int RESTORE_MAINTAINER_COUNT = 3;

    private Snapshots() {}

    static List<byte[]> encodeChunks(FrozenState state) {
        List<byte[]> chunks = new ArrayList<>();
        walkChunks(state, (chunk, length) -> chunks.add(Arrays.copyOf(chunk, length)));
        return chunks;
    }

    /** Returns the SHA-256 of all chunks, in hexadecimal. */
    static String computeDigest(FrozenState state) {
        MessageDigest digest = createDigest();
        walkChunks(state, (chunk, length) -> digest.update(chunk, 0, length));
        return HexFormat.of().formatHex(digest.digest());
    }

    static Engine restoreEngine(List<byte[]> chunks, int rulesVersion) {
        try (EngineRestorer restorer = Engines.startRestore(ExchangeDriver.VERIFIER, rulesVersion)) {
            MemoryMaintainer.runMaintained(
                    restorer::maintainMemory,
                    RESTORE_MAINTAINER_COUNT,
                    () -> chunks.forEach(chunk -> restorer.addChunk(new UnsafeBuffer(chunk), 0, chunk.length)));
            return restorer.finishRestore();
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    private static void walkChunks(FrozenState state, ObjIntConsumer<byte[]> consumer) {
        try (state) {
            byte[] chunk = new byte[FrozenState.MAX_CHUNK_LENGTH];
            UnsafeBuffer buffer = new UnsafeBuffer(chunk);
            for (int length; (length = state.encodeNextChunk(buffer, 0)) > 0; ) {
                consumer.accept(chunk, length);
            }
            if (!state.getAudit().isPassed()) {
                throw new IllegalStateException(
                        "the audit failed: " + state.getAudit().violations());
            }
        }
    }
}
