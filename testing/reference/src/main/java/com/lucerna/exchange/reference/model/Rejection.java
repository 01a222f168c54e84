package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Ends a command or a query with a result code, before it has changed anything. */
final class Rejection extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final ResultCode code;

    Rejection(ResultCode code) {
        super(code.name(), null, false, false);
        this.code = code;
    }

    static void require(boolean condition, ResultCode code) {
        if (!condition) {
            throw new Rejection(code);
        }
    }

    ResultCode getCode() {
        return code;
    }
}
