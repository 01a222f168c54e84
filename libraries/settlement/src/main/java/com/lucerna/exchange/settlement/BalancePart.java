package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.BalanceTree;
import com.lucerna.exchange.checkpoint.Digest;
import java.util.List;

/**
 * Consecutive pages of the {@link BalanceTree} of a registered checkpoint.
 *
 * @param pageCount the number of pages in the whole tree
 */
public record BalancePart(long epoch, Digest chunksRoot, int pageCount, int firstPageIndex, List<byte[]> pages) {
    /** 4 MiB of the engine's pages. */
    public static final int MAX_PAGE_COUNT = 1_024;

    /**
     * The answer to a part.
     *
     * @param nextPageIndex the first page that the registry lacks, or {@code pageCount} if it needs none
     * @param isAccepted false if the part did not start at the page that the registry lacked
     */
    public record Progress(int nextPageIndex, boolean isAccepted) {}

    public static BalancePart selectPages(long epoch, BalanceTree tree, int firstPageIndex, int maxPageCount) {
        int pageCount = tree.getPages().size();
        int startIndex = Math.min(firstPageIndex, pageCount);
        return new BalancePart(
                epoch,
                tree.getChunksRoot(),
                pageCount,
                startIndex,
                tree.getPages().subList(startIndex, Math.min(pageCount, startIndex + maxPageCount)));
    }
}
