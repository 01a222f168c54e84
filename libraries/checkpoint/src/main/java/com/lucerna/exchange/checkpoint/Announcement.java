package com.lucerna.exchange.checkpoint;

/**
 * The administrator's statement that {@code cluster} takes over at {@code handoffEpoch}, its first epoch.
 *
 * @param id positive and never reused; 0 is the initial cluster, which the registry knows from its configuration
 * @param adoptsState whether the cluster loads the last checkpoint of its predecessor, and reproduces none of its results
 */
public record Announcement(
        String exchangeId,
        long id,
        ClusterDescription cluster,
        int rulesVersion,
        long handoffEpoch,
        boolean adoptsState)
        implements Signable {
    private static final String TAG = "lucerna.announcement.v1";
    private static final String ADOPTION_TAG = "lucerna.adoption.v1";

    public Announcement(String exchangeId, long id, ClusterDescription cluster, int rulesVersion, long handoffEpoch) {
        this(exchangeId, id, cluster, rulesVersion, handoffEpoch, /* adoptsState= */ false);
    }

    public static Announcement readFrom(CanonicalReader reader) {
        boolean adoptsState = reader.readTag(TAG, ADOPTION_TAG).equals(ADOPTION_TAG);
        return new Announcement(
                reader.readString(),
                reader.readLong(),
                ClusterDescription.readFrom(reader),
                reader.readInt(),
                reader.readLong(),
                adoptsState);
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        cluster.writeTo(writer.writeString(adoptsState ? ADOPTION_TAG : TAG)
                .writeString(exchangeId)
                .writeLong(id));
        writer.writeInt(rulesVersion).writeLong(handoffEpoch);
    }
}
