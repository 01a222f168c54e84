package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;

/** Checks of request parameters. */
final class RequestChecks {
    private RequestChecks() {}

    static void checkRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST, name + "=" + value + " is outside [" + min + ", " + max + "]");
        }
    }
}
