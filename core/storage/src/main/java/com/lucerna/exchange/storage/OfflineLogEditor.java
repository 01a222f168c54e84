package com.lucerna.exchange.storage;

import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.nio.ByteBuffer;

/** Changes an entry in the log of a stopped operator. */
public final class OfflineLogEditor {
    private static final String SCRATCH_NAME = "edited-segment.tmp";

    private OfflineLogEditor() {}

    /**
     * Atomically replaces the payload at {@code index} with one of the same length, by replacing its segment. The caller holds the
     * volume's lock.
     */
    public static void replacePayload(Volume volume, long index, byte[] payload) {
        try (var log = OfflineLogReader.openSuffix(volume, index)) {
            if (log.getDamage() != null || !log.tryRead(index) || log.getLength() != payload.length) {
                throw new IllegalArgumentException("cannot put length=" + payload.length + " at index=" + index + " of "
                        + volume + ": damage=" + log.getDamage());
            }
            LogIndex.ChunkStart chunk = log.findChunk(index);
            ByteBuffer edited = readSegment(chunk.segment());
            // A cursor overwrites the checksum of the invalid record at which it stops, so it gets a copy.
            var cursor = new RecordCursor(
                    readSegment(chunk.segment()),
                    chunk.fileOffset(),
                    (int) chunk.segment().sizeBytes,
                    chunk.previousChecksum());
            var format = new RecordFormat();
            int checksum = chunk.previousChecksum();
            for (long entryIndex = chunk.firstIndex(); cursor.tryAdvance(); entryIndex++) {
                int offset = cursor.getEntryOffset();
                if (entryIndex == index) {
                    edited.put(offset + RecordFormat.HEADER_BYTES, payload);
                }
                checksum = format.putChecksum(edited, offset, cursor.getEndOffset() - offset, checksum);
            }
            try (VolumeFile file = volume.create(SCRATCH_NAME)) {
                file.write(0, edited.clear());
            }
            volume.rename(SCRATCH_NAME, Segment.getName(chunk.segment().sequence));
        }
    }

    private static ByteBuffer readSegment(Segment segment) {
        ByteBuffer bytes = Volume.allocateBuffer(Math.toIntExact(Volume.alignUp(segment.sizeBytes)));
        segment.file.read(0, bytes);
        return bytes.clear();
    }
}
