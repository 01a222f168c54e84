package com.lucerna.exchange.engine.snapshot;

import com.lucerna.exchange.engine.memory.FrozenTable;
import com.lucerna.exchange.engine.state.ConditionRecord;
import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderRecord;

/**
 * Adds the two fields of an extension that the state format keeps in the order's row: an untriggered order's retry round
 * as its priority, and a rejection's terms hash as its filled notional.
 */
record OrderSource(RecordSource orders, FrozenTable conditions, long scratch) implements RecordSource {
    @Override
    public boolean readNextRecord(long target) {
        if (!orders.readNextRecord(target)) {
            return false;
        }
        if (OrderRecord.isRejection(target)) {
            OrderRecord.FILLED_NOTIONAL.set(target, ConditionRecord.TERMS_HASH.get(readCondition(target)));
        } else if (OrderRecord.getStatus(target) == OrderRecord.STATUS_UNTRIGGERED) {
            OrderRecord.PRIORITY.set(target, ConditionRecord.RETRY_ROUND.get(readCondition(target)));
        }
        return true;
    }

    /** Moves those fields from a decoded order to its extension. */
    static void unpackCondition(KnownOrders knownOrders, long order) {
        if (OrderRecord.isRejection(order)) {
            ConditionRecord.TERMS_HASH.set(knownOrders.claimCondition(order), OrderRecord.FILLED_NOTIONAL.get(order));
            OrderRecord.FILLED_NOTIONAL.set(order, 0);
        } else if (OrderRecord.getStatus(order) == OrderRecord.STATUS_UNTRIGGERED) {
            ConditionRecord.RETRY_ROUND.set(knownOrders.claimCondition(order), OrderRecord.PRIORITY.get(order));
            OrderRecord.PRIORITY.set(order, 0);
        }
    }

    private long readCondition(long order) {
        conditions.readRecord(OrderRecord.CONDITION.get(order), scratch);
        return scratch;
    }
}
