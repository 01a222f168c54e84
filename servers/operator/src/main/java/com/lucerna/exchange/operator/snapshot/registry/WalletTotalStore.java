package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * Keeps the sum of each wallet's checkpointed deposits, which stands for those that {@link DepositReceiptStore} has dropped or
 * never had. Its size depends on the number of wallets, not of deposits.
 */
final class WalletTotalStore {
    private static final int NO_ACCOUNT_ID = -1;

    private final Registry registry;
    private final DepositReceiptFile file;
    private final DepositReceiptFile partialFile;
    private boolean isFetching;
    private long checkpointedNumber;
    private int lastAccountId;

    WalletTotalStore(Registry registry, Path path) {
        this.registry = registry;
        file = new DepositReceiptFile(path);
        partialFile = new DepositReceiptFile(path.resolveSibling(path.getFileName() + ".partial"));
    }

    /** Makes {@link #fetchPage} replace the totals with those up to deposit {@code number}. */
    void startFetch(long number) {
        isFetching = true;
        checkpointedNumber = number;
        lastAccountId = NO_ACCOUNT_ID;
    }

    void fetchPage() throws IOException {
        if (!isFetching) {
            return;
        }
        DepositReceipt receipt = registry.getWalletTotals(checkpointedNumber, lastAccountId);
        if (lastAccountId == NO_ACCOUNT_ID) {
            partialFile.replaceReceipts(List.of(receipt));
        } else {
            partialFile.appendReceipts(List.of(receipt));
        }
        if (receipt.walletTotals().size() == DepositReceipt.MAX_ENTRY_COUNT) {
            lastAccountId = receipt.walletTotals().getLast().accountId();
        } else {
            Files.move(partialFile.path(), file.path(), StandardCopyOption.ATOMIC_MOVE);
            isFetching = false;
        }
    }

    /** The partial file counts too, because a power loss can undo its rename. */
    List<DepositReceiptFile> listFiles() {
        return List.of(file, partialFile);
    }
}
