package com.lucerna.exchange.storage;

import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.consensus.LogReader;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The getters of a {@link LogReader} over an entry in {@link RecordFormat}. */
public abstract class RecordReader implements LogReader {
    private DirectBuffer buffer = new UnsafeBuffer();
    private int recordOffset;

    RecordReader() {}

    final void moveTo(DirectBuffer recordBuffer, int offset) {
        buffer = recordBuffer;
        recordOffset = offset;
    }

    @Override
    public final long getTerm() {
        return RecordFormat.getTerm(buffer, recordOffset);
    }

    @Override
    public final EntryType getType() {
        return RecordFormat.getType(buffer, recordOffset);
    }

    @Override
    public final DirectBuffer getBuffer() {
        return buffer;
    }

    @Override
    public final int getOffset() {
        return recordOffset + RecordFormat.HEADER_BYTES;
    }

    @Override
    public final int getLength() {
        return RecordFormat.getPayloadLength(buffer, recordOffset);
    }
}
