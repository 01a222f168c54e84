package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.webapi.access.InputBudget;

/**
 * What all keys of an owner share in the web API of one gateway.
 *
 * @param managingInput for the keys with the {@code manage} scope, so that no other key can delay its own revocation
 */
record OwnerBudgets(CopyBudget copies, InputBudget input, InputBudget managingInput) {
    OwnerBudgets() {
        this(new CopyBudget(), new InputBudget(), new InputBudget());
    }

    InputBudget getInputBudget(byte scopes) {
        return ScopesDecoder.manage(scopes) ? managingInput : input;
    }

    void setRateLimit(int requestsPerSecond) {
        input.setRateLimit(requestsPerSecond);
        managingInput.setRateLimit(requestsPerSecond);
    }
}
