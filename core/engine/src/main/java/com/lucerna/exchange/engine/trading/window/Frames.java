package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Store;
import org.agrona.UnsafeApi;

/** The frames of requests that one worker plans and settles, in log order.  */
final class Frames {
    static final int FRAME_BYTES = 16;

    /** From {@link Window#inputAddress}. */
    static final Field.Int32 MESSAGE_OFFSET = new Field.Int32("messageOffset", 0);

    static final Field.Int32 FIRST_SLOT = new Field.Int32("firstSlot", 4);
    static final Field.Uint16 FIRST_COMMAND = new Field.Uint16("firstCommand", 8);
    static final Field.Uint16 COMMAND_COUNT = new Field.Uint16("commandCount", 10);
    static final Field.Uint16 BATCH = new Field.Uint16("batch", 12);
    static final Field.Uint16 SHARD_ID = new Field.Uint16("shardId", 14);

    final long firstFrame;
    long endFrame;

    Frames(Store store) {
        long byteCount = (long) Window.MAX_COMMAND_COUNT * FRAME_BYTES;
        firstFrame = store.createRegion("window frames", byteCount).appendBytes(byteCount);
    }

    /** Appends the two words of a frame, with the numbers of its slice. */
    static void addFrame(
            LongList words,
            int messageOffset,
            int firstSlot,
            int firstCommand,
            int commandCount,
            int batch,
            int shardId) {
        words.addValue(messageOffset | (long) firstSlot << 32);
        words.addValue(firstCommand | commandCount << 16 | (long) batch << 32 | (long) shardId << 48);
    }

    /** Takes the owner's frames of the window from all slices. */
    void gatherFrames(Window window, SliceScanner[] slices, int owner) {
        long frame = firstFrame;
        for (int slice = 0; slice < slices.length; slice++) {
            LongList words = slices[slice].framesByOwner[owner];
            int firstBatch = window.firstBatchBySlice[slice];
            for (int i = 0; i < words.getSize() && (char) (words.getValue(i + 1) >>> 32) < window.batchCount; i += 2) {
                UnsafeApi.putLong(frame, words.getValue(i) + ((long) window.firstSlotByBatch[firstBatch] << 32));
                UnsafeApi.putLong(frame + Long.BYTES, words.getValue(i + 1) + window.firstCommandByBatch[firstBatch]);
                frame += FRAME_BYTES;
            }
        }
        endFrame = frame;
    }
}
