package com.lucerna.exchange.checkpoint;

import java.nio.ByteBuffer;

/** An account's lifetime withdrawn total, in units of 10^-6. An account that never withdrew has no leaf. */
public record WithdrawalLeaf(int accountId, long withdrawnTotal) {
    public WithdrawalLeaf {
        if (accountId < 0 || withdrawnTotal <= 0) {
            throw new IllegalArgumentException(
                    "invalid withdrawal leaf: accountId=" + accountId + " withdrawnTotal=" + withdrawnTotal);
        }
    }

    public static WithdrawalLeaf readFrom(CanonicalReader reader) {
        return new WithdrawalLeaf(reader.readInt(), reader.readLong());
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeInt(accountId).writeLong(withdrawnTotal);
    }

    public Digest computeHash() {
        var writer = new CanonicalWriter();
        writeTo(writer);
        return MerkleDomain.WITHDRAWALS.hashLeaf(ByteBuffer.wrap(writer.toBytes()));
    }
}
