package com.lucerna.exchange.checkpoint;

/** The statement that the cluster of {@code generation} executed ABORT as the first outcome of an announcement. */
public record Abort(String exchangeId, int generation, long announcementId) implements Signable {
    private static final String TAG = "lucerna.abort.v1";

    public static Abort readFrom(CanonicalReader reader) {
        reader.readTag(TAG);
        return new Abort(reader.readString(), reader.readInt(), reader.readLong());
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        writer.writeString(TAG).writeString(exchangeId).writeInt(generation).writeLong(announcementId);
    }
}
