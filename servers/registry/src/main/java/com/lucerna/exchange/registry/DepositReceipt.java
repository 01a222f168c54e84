package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.protocol.Hmac;
import com.lucerna.exchange.registry.FundingTable.Funding;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive deposits in the format that an operator of release b9a7f895 stores. Only a registry can compute {@code tag}.
 *
 * @param precedingTotal the sum of the deposits before {@code firstNumber}
 * @param walletTotals a summary of earlier deposits, which only that release's registry issues
 * @param fundings the fundings that created the entries
 */
record DepositReceipt(
        long firstNumber,
        long precedingTotal,
        List<Entry> entries,
        List<WalletTotal> walletTotals,
        List<Funding> fundings,
        Digest tag) {
    /** {@code requestId} is 0 unless {@code isFromWallet}; a funding creates the other deposits. */
    record Entry(int accountId, long amount, boolean isFromWallet, long requestId) {}

    record WalletTotal(
            int accountId, long amount, long minRequestId, long maxRequestId, List<WalletDeposit> latestDeposits) {}

    record WalletDeposit(long requestId, long number, long amount) {}

    /** The operator deletes its receipts up to {@code checkpointedNumber}. */
    record Page(long checkpointedNumber, List<DepositReceipt> receipts) {}

    long getLastNumber() {
        return firstNumber + entries.size() - 1;
    }

    Optional<Funding> findFunding(long depositNumber) {
        return fundings.stream()
                .filter(funding -> funding.lastDepositNumber() >= depositNumber)
                .findFirst();
    }

    DepositReceipt withTag(Digest secret) {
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

    boolean verifyTag(Digest secret) {
        return MessageDigest.isEqual(withTag(secret).tag.toBytes(), tag.toBytes());
    }
}
