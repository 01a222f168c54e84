package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import org.jspecify.annotations.Nullable;

/**
 * Creates simulated money in the wallet of an owner key. The first one assigns an account id to the key.
 *
 * @param requestId unique among all fundings
 * @param signature the administrator's; null asks the faucet
 */
public record OwnerFundingRequest(
        long requestId,
        VerifyingKey ownerKey,
        long amount,
        @Nullable Ed25519Signature signature) {
    /** The most that a request without a signature may create. */
    public static final long MAX_FAUCET_AMOUNT = 1_000_000_000_000L;

    public OwnerFundingRequest withSignature(String exchangeId, SigningKey administratorKey) {
        return new OwnerFundingRequest(
                requestId, ownerKey, amount, administratorKey.signMessage(encodeMessage(exchangeId)));
    }

    public byte[] encodeMessage(String exchangeId) {
        return new CanonicalWriter()
                .writeString("lucerna.owner-funding.v1")
                .writeString(exchangeId)
                .writeLong(requestId)
                .writeFixed(ownerKey)
                .writeLong(amount)
                .toBytes();
    }
}
