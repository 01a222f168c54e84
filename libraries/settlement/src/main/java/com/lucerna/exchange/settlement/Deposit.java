package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * Money that entered the vault for an account. The engine credits each {@code number} once, in order.
 *
 * @param ownerKey the key to which the registry has assigned the account, if any
 */
public record Deposit(
        long number, int accountId, long amount, @Nullable VerifyingKey ownerKey) {
    public Deposit(long number, int accountId, long amount) {
        this(number, accountId, amount, null);
    }
}
