package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * Money that entered the vault for an account. The engine credits each {@code number} once, in order.
 *
 * @param ownerKey the key to which the registry has assigned the account, if any
 * @param request only in what the registry sends to operators and gets back from their logs
 */
public record Deposit(
        long number,
        int accountId,
        long amount,
        @Nullable VerifyingKey ownerKey,
        @Nullable Request request) {
    /** The request that created a deposit: a wallet's, or else a funding. */
    public record Request(long requestId, boolean isFromWallet) {}

    public Deposit(long number, int accountId, long amount, @Nullable VerifyingKey ownerKey) {
        this(number, accountId, amount, ownerKey, null);
    }

    public Deposit(long number, int accountId, long amount) {
        this(number, accountId, amount, null);
    }
}
