package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.UserInputException;
import java.util.concurrent.Callable;

/** One named check. Its action returns a detail, or throws if the check fails. */
record Check(String name, Callable<String> action) {
    enum Level {
        OK,
        WARN,
        FAIL
    }

    record Result(Level level, String name, String detail) {}

    /** The check could not be made, or its finding costs only speed. */
    static final class WarningException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        WarningException(String message) {
            super(message);
        }
    }

    Result runCheck() {
        try {
            return new Result(Level.OK, name, action.call());
        } catch (WarningException e) {
            return new Result(Level.WARN, name, String.valueOf(e.getMessage()));
        } catch (Exception e) {
            return new Result(
                    Level.FAIL, name, e instanceof UserInputException ? String.valueOf(e.getMessage()) : e.toString());
        }
    }
}
