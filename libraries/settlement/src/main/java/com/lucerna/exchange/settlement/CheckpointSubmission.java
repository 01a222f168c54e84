package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import java.util.List;

/** A certificate with all the leaves under its withdrawal root, so that the registry can serve proofs. */
public record CheckpointSubmission(CheckpointCertificate certificate, WithdrawalLeaves leaves) {
    public CheckpointSubmission(CheckpointCertificate certificate, List<WithdrawalLeaf> leaves) {
        this(certificate, WithdrawalLeaves.copyOf(leaves));
    }
}
