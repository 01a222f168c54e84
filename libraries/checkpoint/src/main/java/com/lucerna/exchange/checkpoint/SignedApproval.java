package com.lucerna.exchange.checkpoint;

/** An approval with the signature of one member of the active cluster. */
public record SignedApproval(Approval approval, MemberSignature signature) {
    public static SignedApproval signApproval(Approval approval, int memberId, SigningKey key) {
        return new SignedApproval(approval, MemberSignature.signStatement(memberId, key, approval));
    }
}
