package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.SigningKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Creates simulated money for up to {@link #MAX_GRANT_COUNT} accounts in one transaction.
 *
 * @param requestId chosen by the caller; a repeated request returns the first receipt
 * @param signature the administrator's, or null to use the faucet
 */
public record FundingRequest(
        long requestId, List<Grant> grants, @Nullable Ed25519Signature signature) {
    public static final int MAX_GRANT_COUNT = 200_000;

    public FundingRequest {
        grants = List.copyOf(grants);
    }

    public static FundingRequest createFaucetRequest(long requestId, List<Grant> grants) {
        return new FundingRequest(requestId, grants, null);
    }

    public static FundingRequest createSignedRequest(
            String exchangeId, long requestId, List<Grant> grants, SigningKey administratorKey) {
        byte[] message = createFaucetRequest(requestId, grants).encodeMessage(exchangeId);
        return new FundingRequest(requestId, grants, administratorKey.signMessage(message));
    }

    /** Returns the bytes that the administrator signs. */
    public byte[] encodeMessage(String exchangeId) {
        return new CanonicalWriter()
                .writeString("lucerna.funding.v1")
                .writeString(exchangeId)
                .writeLong(requestId)
                .writeList(
                        grants,
                        (grant, writer) -> writer.writeInt(grant.accountId())
                                .writeLong(grant.walletAmount())
                                .writeLong(grant.depositAmount()))
                .toBytes();
    }
}
