package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Ends a command or a query with a result code, before it has changed anything. */
final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ResultCode code;
    private final long fieldId;
    private final long value;

    Rejection(ResultCode code) {
        this(code, 0, 0);
    }

    private Rejection(ResultCode code, long fieldId, long value) {
        super(code.name(), null, false, false);
        this.code = code;
        this.fieldId = fieldId;
        this.value = value;
    }

    static Rejection createWithValue(ResultCode code, long value) {
        return new Rejection(code, 0, value);
    }

    static void require(boolean condition, ResultCode code) {
        if (!condition) {
            throw new Rejection(code);
        }
    }

    static void checkField(long fieldId, boolean condition) {
        if (!condition) {
            throw new Rejection(ResultCode.INVALID_PARAMETER, fieldId, 0);
        }
    }

    long getFieldId() {
        return fieldId;
    }

    ResultCode getCode() {
        return code;
    }

    long getValue() {
        return value;
    }
}
