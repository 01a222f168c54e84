package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.agrona.ExpandableArrayBuffer;

/** Reads a chunk file at full speed: other threads read and verify the next chunks while the caller consumes one. */
public final class ChunkReader {
    private static final int THREAD_COUNT = 3;
    private static final int WINDOW_CHUNKS = 24;

    private ChunkReader() {}

    /**
     * Passes {@code chunks} to {@code consumer} in order. The buffer is valid only during each call.
     *
     * @throws UserInputException at the first damaged chunk
     */
    public static void readChunks(
            Volume volume,
            String fileName,
            List<ChunkDescriptor> chunks,
            BiConsumer<ChunkDescriptor, ExpandableArrayBuffer> consumer) {
        try (VolumeFile file = volume.open(fileName);
                ExecutorService readers = Executors.newFixedThreadPool(
                        THREAD_COUNT,
                        Thread.ofPlatform().name("chunk-reader").daemon().factory())) {
            Deque<ReadSlot> slots = new ArrayDeque<>();
            for (ChunkDescriptor chunk : chunks.subList(0, Math.min(WINDOW_CHUNKS, chunks.size()))) {
                slots.add(new ReadSlot().startRead(file, chunk, readers));
            }
            for (int index = 0; index < chunks.size(); index++) {
                ReadSlot slot = slots.remove();
                if (!slot.awaitValidity()) {
                    throw new UserInputException(volume + "/" + fileName + " is damaged at fileOffset="
                            + chunks.get(index).fileOffset());
                }
                consumer.accept(chunks.get(index), slot.content);
                if (index + WINDOW_CHUNKS < chunks.size()) {
                    slots.add(slot.startRead(file, chunks.get(index + WINDOW_CHUNKS), readers));
                }
            }
        }
    }

    /** The buffers of one read at a time. */
    private static final class ReadSlot {
        final ExpandableArrayBuffer content = new ExpandableArrayBuffer();
        private final BlockIo io = new BlockIo(FrozenState.MAX_CHUNK_LENGTH / 1024);
        private CompletableFuture<Boolean> validity = CompletableFuture.completedFuture(false);

        ReadSlot startRead(VolumeFile file, ChunkDescriptor chunk, Executor executor) {
            validity = CompletableFuture.supplyAsync(() -> io.readVerifiedChunk(file, chunk, content), executor);
            return this;
        }

        boolean awaitValidity() {
            return Futures.awaitResult(validity);
        }
    }
}
