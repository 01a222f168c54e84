package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.engine.StateRecord;
import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.RecordCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.agrona.DirectBuffer;

/** Formats a chunk's records as text. */
public final class ChunkDescriber {
    private ChunkDescriber() {}

    /**
     * Returns the records of one chunk of a frozen state, in encoding order.
     *
     * @throws StateFormatException if the chunk is malformed or of an unknown version
     */
    public static List<StateRecord> describeChunk(DirectBuffer chunk, int offset, int length) {
        try (ChunkBuffer buffer = new ChunkBuffer()) {
            Section section = buffer.loadChunk(chunk, offset, length);
            long firstIndex = ChunkBuffer.FIRST_RECORD_INDEX.get(buffer.header);
            List<StateRecord> records = new ArrayList<>();
            for (int i = 0; i < ChunkBuffer.RECORD_COUNT.get(buffer.header); i++) {
                long record = buffer.decodeRecord();
                List<StateRecord.Field> fields = buffer.getCodec().getFields().stream()
                        .map(field -> new StateRecord.Field(field.name(), formatValue(field, record)))
                        .toList();
                records.add(new StateRecord(section.getTableName(), firstIndex + i, fields));
            }
            buffer.checkFullyDecoded();
            return records;
        }
    }

    /** Formats a byte string in quotes if it is printable, and otherwise in hexadecimal. */
    private static String formatValue(Field field, long record) {
        if (!(field instanceof Field.Bytes bytes)) {
            return Long.toString(RecordCodec.readInteger(field, record));
        }
        String text = new String(bytes.get(record), StandardCharsets.ISO_8859_1).replaceFirst("\\x00+\\z", "");
        return text.matches("\\p{Print}*") ? '"' + text + '"' : HexFormat.of().formatHex(bytes.get(record));
    }
}
