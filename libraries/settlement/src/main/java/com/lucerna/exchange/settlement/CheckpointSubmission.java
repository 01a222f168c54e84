package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.LeafPages;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A certificate with leaves under its withdrawal root, so that the registry can serve proofs.
 *
 * @param part null if {@code leaves} are all of them
 */
public record CheckpointSubmission(
        CheckpointCertificate certificate,
        WithdrawalLeaves leaves,
        @Nullable Part part) {
    /** The key of the response to a submission after which pages are missing. */
    public static final String NEXT_PAGE_KEY = "nextPageIndex";

    /** States that the submitted leaves are whole pages of {@code pages}, from {@code firstPageIndex}. */
    public record Part(LeafPages pages, int firstPageIndex) {}

    public CheckpointSubmission(CheckpointCertificate certificate, WithdrawalLeaves leaves) {
        this(certificate, leaves, null);
    }

    public CheckpointSubmission(CheckpointCertificate certificate, List<WithdrawalLeaf> leaves) {
        this(certificate, WithdrawalLeaves.copyOf(leaves));
    }
}
