package com.lucerna.exchange.engine.trading.window;

import com.lucerna.exchange.engine.state.AccountRecord;
import org.agrona.UnsafeApi;

/**
 * Gives all workers the same verdict on an account that they meet during the execution, such as a maker. Only an ordered account's
 * record is written then, and only after it is marked. So a worker that finds no mark after copying the record has the original.
 */
public final class OrderedAccounts {
    private OrderedAccounts() {}

    /** Copies a record, and returns true only if no write to it can have come before or during the copy. */
    public static boolean tryCopyRecord(long account, long copy, int windowNumber) {
        for (int offset = 0; offset < AccountRecord.LAYOUT.getRecordBytes(); offset += Long.BYTES) {
            UnsafeApi.putLong(copy + offset, UnsafeApi.getLong(account + offset));
        }
        UnsafeApi.loadLoadFence();
        return UnsafeApi.getIntAcquire(null, account + AccountRecord.ORDERED_WINDOW.offset()) != windowNumber;
    }

    /** Must precede the first write to the record in a window. */
    public static void markAccount(long account, int windowNumber) {
        UnsafeApi.putIntRelease(null, account + AccountRecord.ORDERED_WINDOW.offset(), windowNumber);
        UnsafeApi.storeStoreFence();
    }
}
