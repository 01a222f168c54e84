package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.QuoteLimits;

/** Checks values before they are narrowed to a wire field, where an excess would silently become another value. */
final class WireFields {
    private static final int MAX_UINT16 = 0xFFFE;

    private WireFields() {}

    static int checkUint16(String name, int value) {
        if (value < 0 || value > MAX_UINT16) {
            throw new IllegalArgumentException(name + "=" + value + " is outside [0, " + MAX_UINT16 + "]");
        }
        return value;
    }

    static int checkMarketId(int marketId) {
        return checkUint16("marketId", marketId);
    }

    static short checkGroupId(int groupId) {
        if (groupId < 0 || groupId >= QuoteLimits.GROUP_COUNT) {
            throw new IllegalArgumentException(
                    "groupId=" + groupId + " is outside [0, " + (QuoteLimits.GROUP_COUNT - 1) + "]");
        }
        return (short) groupId;
    }

    static String checkClientOrderId(String clientOrderId) {
        return checkText("clientOrderId", clientOrderId, Limits.MAX_CLIENT_ORDER_ID_LENGTH);
    }

    static String checkText(String name, String value, int maxLength) {
        boolean isValid = value.length() <= maxLength;
        for (int index = 0; isValid && index < value.length(); index++) {
            isValid = value.charAt(index) >= ' ' && value.charAt(index) <= '~';
        }
        if (!isValid) {
            throw new IllegalArgumentException(
                    name + "=\"" + value + "\" is not at most " + maxLength + " printable ASCII characters");
        }
        return value;
    }
}
