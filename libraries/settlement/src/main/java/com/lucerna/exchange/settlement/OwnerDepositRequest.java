package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.OwnerStatement;

/**
 * Moves {@code amount} from the wallet of an owner key into the vault. The first one opens the account.
 *
 * @param requestId unique within the account; a repeated request returns the first deposit
 */
public record OwnerDepositRequest(int accountId, long requestId, long amount, Ed25519Signature signature) {
    /** Each funding is stored for good, so none may be smaller. */
    public static final long MIN_AMOUNT = 10_000_000;

    public static OwnerDepositRequest signRequest(
            String exchangeId, int accountId, long requestId, long amount, SigningKey ownerKey) {
        return new OwnerDepositRequest(
                accountId,
                requestId,
                amount,
                ownerKey.signMessage(OwnerStatement.encodeDeposit(exchangeId, accountId, requestId, amount)));
    }

    public boolean verifySignature(String exchangeId, VerifyingKey ownerKey) {
        return ownerKey.verifySignature(
                OwnerStatement.encodeDeposit(exchangeId, accountId, requestId, amount), signature);
    }
}
