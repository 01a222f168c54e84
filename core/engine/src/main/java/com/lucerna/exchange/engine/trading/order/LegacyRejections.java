package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.state.IdempotencyTable.mixTerm;

import com.lucerna.exchange.engine.state.KnownOrders;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.trading.wire.WireFields;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import org.jspecify.annotations.Nullable;

/** Rules version 4 keeps a rejected web order as a closed order without an id. After a handoff, such records apply until they expire. */
final class LegacyRejections {
    private final KnownOrders knownOrders;

    LegacyRejections(KnownOrders knownOrders) {
        this.knownOrders = knownOrders;
    }

    @Nullable
    ResultCode findRejection(long message, int accountId, int attributes, long clientOrderId) {
        return knownOrders.hasRejections()
                ? knownOrders.findRejection(accountId, clientOrderId, hashTerms(message, attributes))
                : null;
    }

    /** Returns {@code code}, or {@code NOT_EXECUTED} if the rejection cannot be kept. */
    ResultCode retainRejection(
            long message,
            int accountId,
            int attributes,
            long clientOrderId,
            ResultCode code,
            boolean hasMemoryPressure) {
        if (!knownOrders.hasRoomForRejection(accountId, hasMemoryPressure)) {
            return ResultCode.NOT_EXECUTED;
        }
        knownOrders.retainRejection(
                accountId, WireFields.MARKET_ID.get(message), clientOrderId, hashTerms(message, attributes), code);
        return code;
    }

    /** Snapshots hold the result, so this function is part of the rules. */
    static long hashTerms(long message, int attributes) {
        boolean isConditional = WireFields.TEMPLATE_ID.get(message) != PlaceOrderDecoder.TEMPLATE_ID;
        long triggerKind = isConditional ? WireFields.TRIGGER_KIND.get(message) : 0;
        long hash = mixTerm(
                0, (long) WireFields.MARKET_ID.get(message) << Integer.SIZE | triggerKind << Short.SIZE | attributes);
        hash = mixTerm(hash, (attributes & OrderRecord.MARKET_ORDER) != 0 ? 0 : WireFields.PRICE_TICKS.get(message));
        hash = mixTerm(hash, WireFields.QUANTITY_LOTS.get(message));
        hash = mixTerm(hash, isConditional ? WireFields.TRIGGER_PRICE_TICKS.get(message) : 0);
        return mixTerm(hash, isConditional ? WireFields.EXPIRE_TIME_MS.get(message) : 0) >>> Byte.SIZE;
    }
}
