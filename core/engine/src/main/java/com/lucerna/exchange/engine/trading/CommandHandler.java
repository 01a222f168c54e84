package com.lucerna.exchange.engine.trading;

import com.lucerna.exchange.protocol.sbe.ResultCode;

/** Gives a command of a session its result. */
@FunctionalInterface
public interface CommandHandler {
    ResultCode executeCommand(long session, long message);
}
