package com.lucerna.exchange.checkpoint;

/**
 * An operator's statement that its engine cannot execute one log entry, that no result of it was released, and that the entry may
 * be replaced with its rejected form.
 */
public record InputRejection(
        String exchangeId, long historyId, int generation, long term, long logIndex, long position, Digest entryHash)
        implements Signable {
    private static final String TAG = "lucerna.input-rejection.v1";

    public static InputRejection readFrom(CanonicalReader reader) {
        reader.readTag(TAG);
        return new InputRejection(
                reader.readString(),
                reader.readLong(),
                reader.readInt(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readDigest());
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        writer.writeString(TAG)
                .writeString(exchangeId)
                .writeLong(historyId)
                .writeInt(generation)
                .writeLong(term)
                .writeLong(logIndex)
                .writeLong(position)
                .writeFixed(entryHash);
    }
}
