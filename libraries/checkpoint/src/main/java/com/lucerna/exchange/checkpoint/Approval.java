package com.lucerna.exchange.checkpoint;

/**
 * An active operator's consent to one announcement. It leaves the handoff epoch to the administrator, so operators can
 * approve at different times. An id is never reused, so an abort also voids the approvals.
 */
public record Approval(
        String exchangeId, long announcementId, ClusterDescription cluster, int rulesVersion, boolean adoptsState)
        implements Signable {
    public static Approval fromAnnouncement(Announcement announcement) {
        return new Approval(
                announcement.exchangeId(),
                announcement.id(),
                announcement.cluster(),
                announcement.rulesVersion(),
                announcement.adoptsState());
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        cluster.writeTo(writer.writeString(adoptsState ? "lucerna.adoption-approval.v1" : "lucerna.approval.v1")
                .writeString(exchangeId)
                .writeLong(announcementId));
        writer.writeInt(rulesVersion);
    }
}
