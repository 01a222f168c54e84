package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Region;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ClientOrderIds;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An off-heap copy of the batch or query in progress. The copy costs a nanosecond a command, and gives every decoder one
 * buffer class, which the JIT compiler inlines.
 */
final class InputBuffer {
    /** Lets the prefetcher read a block and a text that the end of a malformed list cuts off. */
    private static final int SLACK_BYTES = 512;

    final UnsafeBuffer bytes = new UnsafeBuffer(0, 0);

    private final Region region;
    private final long clientOrderId;

    InputBuffer(Store store) {
        region = store.createRegion("input buffer", 1L << Integer.SIZE);
        clientOrderId = region.appendBytes(SLACK_BYTES);
    }

    /** Copies the source range to offset 0 of {@link #bytes}. */
    void loadBytes(DirectBuffer source, int offset, int length) {
        region.ensureUsed(2L * SLACK_BYTES + length);
        bytes.wrap(region.getAddress() + SLACK_BYTES, Math.addExact(length, SLACK_BYTES));
        source.getBytes(offset, bytes, 0, length);
    }

    /** Returns the length of the ShortText field at {@code offset}. */
    int getTextLength(int offset) {
        return bytes.getByte(offset) & 0xFF;
    }

    /**
     * Returns the address of a padded copy of the ShortText field at {@code offset}, valid until the next call, or
     * {@link Table#NO_RECORD} if the text is empty or is not a valid client order id.
     */
    long loadClientOrderId(int offset) {
        int length = getTextLength(offset);
        boolean isValid =
                length > 0 && ClientOrderIds.loadId(bytes.addressOffset() + offset + 1, length, clientOrderId);
        return isValid ? clientOrderId : NO_RECORD;
    }
}
