package com.lucerna.exchange.engine.trading.wire;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.ResultRecord;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;

/** The stored result of the command that is executing. Outside a command its methods do nothing. */
public final class CommandResult {
    private final ExchangeState state;
    private long record = NO_RECORD;
    private int workCount;

    public CommandResult(ExchangeState state) {
        this.state = state;
    }

    public void beginCommand(long resultRecord) {
        record = resultRecord;
        workCount = 0;
    }

    public void endCommand(ResultCode code) {
        ResultRecord.CODE.set(record, ResultRecord.CODE.get(record) | code.value());
        record = NO_RECORD;
    }

    /** Returns the match steps of the last command. They are not stored, so that a resend is not charged again. */
    public int getWorkCount() {
        return workCount;
    }

    public void setWorkCount(int workCount) {
        this.workCount = workCount;
    }

    /** An administration has no order, so its result carries the field in place of the order id. */
    public void setInvalidFieldId(int fieldId) {
        ResultRecord.ORDER_ID.set(record, fieldId);
    }

    public void setRiskLevel(RiskLevel level) {
        if (record != NO_RECORD) {
            setValue(level.value());
        }
    }

    public void describeListenKey(int generation, long remainingMs) {
        ResultRecord.ORDER_ID.set(record, generation);
        ResultRecord.VALUE.set(record, remainingMs);
    }

    public void setRetryFlag(Flag flag) {
        if (state.getRules().hasIdempotencyTable()) {
            ResultRecord.setRetryFlag(record, flag);
        }
    }

    public void setOrderId(long orderId) {
        ResultRecord.ORDER_ID.set(record, orderId);
    }

    public long getOrderId() {
        return ResultRecord.ORDER_ID.get(record);
    }

    public long getValue() {
        return ResultRecord.VALUE.get(record);
    }

    public void setValue(long value) {
        ResultRecord.VALUE.set(record, value);
    }

    /** Describes an order that is open. */
    public void describeOrder(long order, int status) {
        describeOrder(order, status, OrderReason.PLACED);
    }

    public void describeOrder(long order, int status, OrderReason closeReason) {
        if (record == NO_RECORD) {
            return;
        }
        boolean isOpen = status == OrderRecord.STATUS_OPEN || status == OrderRecord.STATUS_UNTRIGGERED;
        int reason = state.getRules().reportsCloseReasons() ? closeReason.value() : 0;
        ResultRecord.STATUS.set(record, status | reason << ResultRecord.REASON_SHIFT);
        ResultRecord.ORDER_ID.set(record, OrderRecord.ORDER_ID.get(order));
        ResultRecord.FILLED_LOTS.set(record, OrderRecord.FILLED_LOTS.get(order));
        ResultRecord.REMAINING_LOTS.set(record, isOpen ? OrderRecord.getRemainingLots(order) : 0);
        ResultRecord.VALUE.set(record, OrderRecord.FILLED_NOTIONAL.get(order));
    }

    /** Updates the result if it describes this order already. */
    public void refreshOrder(long order, int status, OrderReason closeReason) {
        if (record != NO_RECORD && ResultRecord.ORDER_ID.get(record) == OrderRecord.ORDER_ID.get(order)) {
            describeOrder(order, status, closeReason);
        }
    }
}
