package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;

/**
 * The registry's statement of consecutive deposits. Only the registry can compute {@code tag}, so a registry that has lost the
 * deposits can take them back from any holder.
 *
 * @param precedingTotal the sum of the deposits before {@code firstNumber}
 * @param walletTotals the part of that sum that each of some wallets has paid
 * @param fundings the fundings that created the entries; without entries, some that ended before {@code firstNumber}
 */
public record DepositReceipt(
        long firstNumber,
        long precedingTotal,
        List<Entry> entries,
        List<WalletTotal> walletTotals,
        List<Funding> fundings,
        Digest tag) {
    /** With this limit and the next two, a receipt fits the body of an anonymous request. */
    public static final int MAX_ENTRY_COUNT = 500;

    /** The limit on the fundings in a receipt with entries. */
    public static final int MAX_FUNDING_COUNT = 64;

    /** The limit on the wallet totals, their latest deposits and the fundings together in a receipt without entries. */
    public static final int MAX_SUMMARY_ITEM_COUNT = 350;

    /** One deposit. {@code requestId} is 0 unless {@code isFromWallet}; a funding creates the other deposits. */
    public record Entry(int accountId, long amount, boolean isFromWallet, long requestId) {}

    /** The sum of a wallet's deposits, the inclusive range of their request ids, and the latest ones in descending order. */
    public record WalletTotal(
            int accountId, long amount, long minRequestId, long maxRequestId, List<WalletDeposit> latestDeposits) {}

    public record WalletDeposit(long requestId, long number, long amount) {}

    /**
     * An executed {@link FundingRequest}.
     *
     * @param requestDigest the SHA-256 of its message, or zero if its deposits after {@code lastDepositNumber} were lost
     */
    public record Funding(long requestId, Digest requestDigest, long lastDepositNumber) {}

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
        fundings = List.copyOf(fundings);
    }

    public DepositReceipt(long firstNumber, long precedingTotal, List<Entry> entries, Digest tag) {
        this(firstNumber, precedingTotal, entries, List.of(), List.of(), tag);
    }

    public long getLastNumber() {
        return firstNumber + entries.size() - 1;
    }

    /** Returns the funding that created the entry with deposit {@code number}. */
    public Optional<Funding> findFunding(long number) {
        return entries.get((int) (number - firstNumber)).isFromWallet()
                ? Optional.empty()
                : fundings.stream()
                        .filter(funding -> funding.lastDepositNumber() >= number)
                        .findFirst();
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
        message.writeList(
                walletTotals,
                (total, writer) -> writer.writeInt(total.accountId())
                        .writeLong(total.amount())
                        .writeLong(total.minRequestId())
                        .writeLong(total.maxRequestId())
                        .writeList(
                                total.latestDeposits(),
                                (deposit, depositWriter) -> depositWriter
                                        .writeLong(deposit.requestId())
                                        .writeLong(deposit.number())
                                        .writeLong(deposit.amount())));
        message.writeList(
                fundings,
                (funding, writer) -> writer.writeLong(funding.requestId())
                        .writeString(funding.requestDigest().toString())
                        .writeLong(funding.lastDepositNumber()));
        return new DepositReceipt(
                firstNumber,
                precedingTotal,
                entries,
                walletTotals,
                fundings,
                new Digest(new Hmac(secret.toBytes()).computeTag(message.toBytes())));
    }

    public boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(withTag(secret).tag.toBytes(), tag.toBytes());
    }
}
