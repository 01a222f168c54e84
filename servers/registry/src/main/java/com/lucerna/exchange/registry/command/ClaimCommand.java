package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.Registry;
import picocli.CommandLine.Command;

/** Claims an account's withdrawals. */
@Command(
        name = "claim",
        description = "Pay an account's checkpointed withdrawals into its wallet. Repeating it pays nothing more.")
public final class ClaimCommand extends AccountCommand {
    @Override
    void callRegistry(Registry registry) {
        WithdrawalProof proof = fetchProof(registry, getAccountId(registry));
        ClaimReceipt receipt =
                TransferFailure.sendTransfer(() -> registry.claimWithdrawal(proof), "repeat the command");
        printLine("epoch=" + proof.epoch() + " paid=" + formatAmount(receipt.paidAmount()) + " "
                + formatWallet(receipt.wallet()));
    }
}
