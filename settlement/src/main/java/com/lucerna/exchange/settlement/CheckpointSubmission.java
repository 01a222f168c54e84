package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import java.util.List;

/** A certificate with all the leaves under its withdrawal root, so that the registry can serve proofs. */
public record CheckpointSubmission(CheckpointCertificate certificate, List<WithdrawalLeaf> leaves) {
    public CheckpointSubmission {
        leaves = List.copyOf(leaves);
    }
}
