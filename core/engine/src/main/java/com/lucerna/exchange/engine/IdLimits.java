package com.lucerna.exchange.engine;

import com.lucerna.exchange.engine.state.EngineLimits;

/**
 * The limits on ids of one rules version.
 *
 * @param maxId the highest account id and key id
 */
public record IdLimits(int maxMarketId, int maxId, int maxKeyCount, int maxSessionCount) {
    public static final IdLimits BEFORE_V5 = new IdLimits(256, (1 << 22) - 1, 1 << 20, (1 << 22) - 1);
    static final IdLimits FROM_V5 = new IdLimits(
            EngineLimits.MAX_MARKET_ID, EngineLimits.MAX_ID, EngineLimits.MAX_ID, EngineLimits.MAX_SESSIONS);

    public boolean isValidAccountId(int accountId) {
        return accountId >= 0 && accountId <= maxId;
    }

    public boolean isValidKeyId(int keyId) {
        return keyId >= 1 && keyId <= maxId;
    }
}
