package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import java.security.MessageDigest;
import java.util.List;

/**
 * The registry's statement of consecutive deposits. Only the registry can compute {@code tag}, so a registry that has lost the
 * deposits can take them back from any holder.
 *
 * @param precedingTotal the sum of the deposits before {@code firstNumber}
 * @param walletTotals the part of that sum that each of some wallets has paid
 */
public record DepositReceipt(
        long firstNumber, long precedingTotal, List<Entry> entries, List<WalletTotal> walletTotals, Digest tag) {
    /** A receipt of this length fits the body of an anonymous request. */
    public static final int MAX_ENTRY_COUNT = 500;

    /** One deposit. {@code requestId} is 0 unless {@code isFromWallet}; a funding creates the other deposits. */
    public record Entry(int accountId, long amount, boolean isFromWallet, long requestId) {}

    public record WalletTotal(int accountId, long amount) {}

    /**
     * The receipts after a requested deposit number.
     *
     * @param checkpointedNumber the deposit cursor of the latest checkpoint; no deposit up to it needs a receipt
     */
    public record Page(long checkpointedNumber, List<DepositReceipt> receipts) {}

    /** The answer to a returned receipt. The registry needs none that ends at or before {@code lastDepositNumber}. */
    public record Acknowledgment(long lastDepositNumber) {}

    public DepositReceipt {
        entries = List.copyOf(entries);
        walletTotals = List.copyOf(walletTotals);
    }

    public DepositReceipt(long firstNumber, long precedingTotal, List<Entry> entries, Digest tag) {
        this(firstNumber, precedingTotal, entries, List.of(), tag);
    }

    public long getLastNumber() {
        return firstNumber + entries.size() - 1;
    }

    /** Returns this receipt with the tag under {@code secret}. */
    public DepositReceipt withTag(Digest secret) {
        var message = new CanonicalWriter()
                .writeString("lucerna.deposit-receipt.v1")
                .writeLong(firstNumber)
                .writeLong(precedingTotal)
                .writeInt(entries.size());
        entries.forEach(entry -> message.writeInt(entry.accountId())
                .writeLong(entry.amount())
                .writeInt(entry.isFromWallet() ? 1 : 0)
                .writeLong(entry.requestId()));
        message.writeInt(walletTotals.size());
        walletTotals.forEach(total -> message.writeInt(total.accountId()).writeLong(total.amount()));
        return new DepositReceipt(
                firstNumber,
                precedingTotal,
                entries,
                walletTotals,
                new Digest(new Hmac(secret.toBytes()).computeTag(message.toBytes())));
    }

    public boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(withTag(secret).tag.toBytes(), tag.toBytes());
    }
}
