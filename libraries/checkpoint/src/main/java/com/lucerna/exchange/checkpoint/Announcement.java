package com.lucerna.exchange.checkpoint;

/**
 * The administrator's statement that {@code cluster} takes over at {@code handoffEpoch}, its first epoch.
 *
 * @param id positive and never reused; 0 is the initial cluster, which the registry knows from its configuration
 */
public record Announcement(String exchangeId, long id, ClusterDescription cluster, int rulesVersion, long handoffEpoch)
        implements Signable {
    private static final String TAG = "lucerna.announcement.v1";

    public static Announcement readFrom(CanonicalReader reader) {
        reader.readTag(TAG);
        return new Announcement(
                reader.readString(),
                reader.readLong(),
                ClusterDescription.readFrom(reader),
                reader.readInt(),
                reader.readLong());
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        cluster.writeTo(writer.writeString(TAG).writeString(exchangeId).writeLong(id));
        writer.writeInt(rulesVersion).writeLong(handoffEpoch);
    }
}
