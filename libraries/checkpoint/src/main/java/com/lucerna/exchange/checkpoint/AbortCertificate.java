package com.lucerna.exchange.checkpoint;

import java.util.List;

/** An abort with signatures of the old cluster's members. With a majority it voids the announcement. */
public record AbortCertificate(Abort abort, List<MemberSignature> signatures) {
    public AbortCertificate {
        signatures = List.copyOf(signatures);
    }
}
