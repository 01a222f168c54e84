package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.protocol.OwnerStatement;

/**
 * Asks for the proof of an account's equity.
 *
 * @param holderId the account whose key made {@code authenticator}: {@code accountId} itself, or its owner
 * @param maxEpoch the last epoch whose balance the request may show, so that a copy of it expires
 * @param authenticator an owner key's signature or a wallet key's HMAC, in hexadecimal
 */
public record BalanceRequest(int accountId, int holderId, long maxEpoch, String authenticator) {
    /** Only a client with a gateway's certificate may send this one, because a gateway authenticates its callers itself. */
    public static BalanceRequest createForGateway(int accountId) {
        return new BalanceRequest(accountId, accountId, Long.MAX_VALUE, "");
    }

    public BalanceRequest withSignature(String exchangeId, SigningKey ownerKey) {
        return new BalanceRequest(
                accountId,
                holderId,
                maxEpoch,
                ownerKey.signMessage(encodeMessage(exchangeId)).toString());
    }

    public BalanceRequest withHmac(String exchangeId, WalletKey walletKey) {
        return new BalanceRequest(
                accountId,
                holderId,
                maxEpoch,
                walletKey.computeTag(encodeMessage(exchangeId)).toString());
    }

    public byte[] encodeMessage(String exchangeId) {
        return OwnerStatement.encodeBalanceRequest(exchangeId, holderId, maxEpoch, accountId);
    }
}
