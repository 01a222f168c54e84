package com.lucerna.exchange.checkpoint;

/** An announcement with the administrator's signature. */
public record SignedAnnouncement(Announcement announcement, Ed25519Signature signature) {
    public static SignedAnnouncement signAnnouncement(Announcement announcement, SigningKey administratorKey) {
        return new SignedAnnouncement(announcement, administratorKey.signMessage(announcement.toBytes()));
    }

    public boolean isSignedBy(VerifyingKey administratorKey) {
        return administratorKey.verifySignature(announcement.toBytes(), signature);
    }
}
