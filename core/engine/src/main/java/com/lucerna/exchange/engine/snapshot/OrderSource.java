package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;

/**
 * Adds the two fields of an extension that the state format keeps in the order's row: an untriggered order's retry round
 * as its priority, and a rejection's terms hash as its filled notional.
 */
record OrderSource(RecordSource orders, FrozenTable extensions, long scratch) implements RecordSource {
    @Override
    public boolean readNextRecord(long target) {
        if (!orders.readNextRecord(target)) {
            return false;
        }
        packExtension(target, scratch);
        return true;
    }

    @Override
    public Runnable claimRecords(RecordBatch batch) {
        Runnable copier = orders.claimRecords(batch);
        return () -> {
            copier.run();
            for (int ordinal = 0; ordinal < batch.recordCount; ordinal++) {
                packExtension(batch.getRecord(ordinal), batch.scratch);
            }
        };
    }

    private void packExtension(long target, long extension) {
        if (OrderRecord.isRejection(target)) {
            OrderRecord.FILLED_NOTIONAL.set(
                    target, OrderExtensionRecord.TERMS_HASH.get(readExtension(target, extension)));
        } else if (OrderRecord.getStatus(target) == OrderRecord.STATUS_UNTRIGGERED) {
            OrderRecord.PRIORITY.set(target, OrderExtensionRecord.RETRY_ROUND.get(readExtension(target, extension)));
        }
    }

    /** Moves those fields from a decoded order to its extension. */
    static void unpackExtension(KnownOrders knownOrders, long order) {
        if (OrderRecord.isRejection(order)) {
            OrderExtensionRecord.TERMS_HASH.set(
                    knownOrders.claimExtension(order), OrderRecord.FILLED_NOTIONAL.get(order));
            OrderRecord.FILLED_NOTIONAL.set(order, 0);
        } else if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            OrderExtensionRecord.RETRY_ROUND.set(knownOrders.claimExtension(order), OrderRecord.PRIORITY.get(order));
            OrderRecord.PRIORITY.set(order, 0);
        }
    }

    private long readExtension(long order, long extension) {
        extensions.readRecord(OrderRecord.EXTENSION.get(order), extension);
        return extension;
    }
}
