package com.lucerna.exchange.operator.snapshot.registry;

import com.lucerna.exchange.settlement.DepositReceipt;
import com.lucerna.exchange.settlement.DepositReceiptFile;
import com.lucerna.exchange.settlement.Registry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Function;

/**
 * Keeps the total of each wallet's checkpointed deposits and the checkpointed fundings, which stand for the deposits that {@link
 * DepositReceiptStore} has dropped or never had. Its size is bounded by the numbers of wallets and fundings, not of deposits.
 */
final class WalletTotalStore {
    private static final int NO_ACCOUNT_ID = -1;

    private final Registry registry;
    private final DepositReceiptFile file;
    private final DepositReceiptFile partialFile;
    private boolean isFetching;
    private long checkpointedNumber;
    private int lastAccountId;
    private boolean hasAllWallets;
    private long lastFundingNumber;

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
        hasAllWallets = false;
        lastFundingNumber = 0;
    }

    void fetchPage() throws IOException {
        if (!isFetching) {
            return;
        }
        if (!hasAllWallets) {
            fetchWalletPage();
        }
        if (hasAllWallets) {
            fetchFundingPage();
        }
    }

    private void fetchWalletPage() {
        List<DepositReceipt> receipts =
                registry.getWalletTotals(checkpointedNumber, lastAccountId).receipts();
        if (lastAccountId == NO_ACCOUNT_ID) {
            partialFile.replaceReceipts(receipts);
        } else {
            partialFile.appendReceipts(receipts);
        }
        if (isFullPage(receipts, DepositReceipt::walletTotals)) {
            lastAccountId = receipts.getLast().walletTotals().getLast().accountId();
        } else {
            hasAllWallets = true;
        }
    }

    private static boolean isFullPage(List<DepositReceipt> receipts, Function<DepositReceipt, List<?>> getItems) {
        return receipts.stream().map(getItems).mapToInt(List::size).sum() >= DepositReceipt.MAX_ENTRY_COUNT;
    }

    private void fetchFundingPage() throws IOException {
        List<DepositReceipt> receipts =
                registry.getFundings(checkpointedNumber, lastFundingNumber).receipts();
        if (!receipts.isEmpty()) {
            partialFile.appendReceipts(receipts);
            lastFundingNumber = receipts.getLast().fundings().getLast().lastDepositNumber();
        }
        if (!isFullPage(receipts, DepositReceipt::fundings)) {
            Files.move(partialFile.path(), file.path(), StandardCopyOption.ATOMIC_MOVE);
            isFetching = false;
        }
    }

    /** The partial file counts too, because a power loss can undo its rename. */
    List<DepositReceiptFile> listFiles() {
        return List.of(file, partialFile);
    }
}
