package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.webapi.access.InputBudget;

/**
 * What all keys of an owner share in the web API of one gateway.
 *
 * @param ownerKeyInput apart from {@code input}, so that no key can delay its own revocation
 */
record OwnerBudgets(CopyBudget copies, InputBudget input, InputBudget ownerKeyInput) {
    OwnerBudgets() {
        this(new CopyBudget(), new InputBudget(), new InputBudget());
    }

    InputBudget getInputBudget(int keyId) {
        return Limits.isOwnerKeyId(keyId) ? ownerKeyInput : input;
    }

    void setRateLimit(int requestsPerSecond) {
        input.setRateLimit(requestsPerSecond);
        ownerKeyInput.setRateLimit(requestsPerSecond);
    }
}
