package com.lucerna.exchange.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.engine.Rules;
import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * What the log records of the archives at each epoch end, and so every snapshot. Little endian: the int32 slot count, the
 * watermark's components with an int32 mode, and then each slot's components as int64.
 */
public record ArchiveProgress(ArchiveWatermark watermark, List<ArchiveSlot> slots) {
    public static final ArchiveProgress INITIAL = new ArchiveProgress(ArchiveWatermark.INITIAL, List.of());

    private static final int HEADER_BYTES = 4 * Long.BYTES;
    private static final int SLOT_BYTES = 5 * Long.BYTES;

    public ArchiveProgress {
        slots = List.copyOf(slots);
    }

    public static boolean isLogged(int rulesVersion) {
        return new Rules(rulesVersion).logsArchiveProgress();
    }

    /**
     * Decodes the output of {@link #encode}, which other bytes may follow.
     *
     * @throws IllegalArgumentException if it is malformed
     */
    static ArchiveProgress decode(DirectBuffer buffer, int offset, int length) {
        int slotCount = length < HEADER_BYTES ? -1 : buffer.getInt(offset, LITTLE_ENDIAN);
        if (slotCount < 0 || slotCount > (length - HEADER_BYTES) / SLOT_BYTES) {
            throw new IllegalArgumentException("archive progress of length=" + length + " has slotCount=" + slotCount);
        }
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        ByteBuffer input = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN).position(Integer.BYTES);
        var watermark = new ArchiveWatermark(
                ArchiveMode.get((short) input.getInt()), input.getLong(), input.getLong(), input.getLong());
        List<ArchiveSlot> slots = new ArrayList<>();
        while (slots.size() < slotCount) {
            slots.add(new ArchiveSlot(
                    (int) input.getLong(), input.getLong(), input.getLong(), input.getLong(), input.getLong()));
        }
        return new ArchiveProgress(watermark, slots);
    }

    int getEncodedBytes() {
        return HEADER_BYTES + slots.size() * SLOT_BYTES;
    }

    public byte[] encode() {
        ByteBuffer output = ByteBuffer.allocate(getEncodedBytes());
        output.order(LITTLE_ENDIAN).putInt(slots.size()).putInt(watermark.mode().value());
        output.putLong(watermark.startPosition()).putLong(watermark.position()).putLong(watermark.timeMs());
        for (ArchiveSlot slot : slots) {
            output.putLong(slot.archiveId()).putLong(slot.firstPosition()).putLong(slot.continuousPosition());
            output.putLong(slot.position()).putLong(slot.timeMs());
        }
        return output.array();
    }
}
