package com.lucerna.exchange.checkpoint;

/**
 * The statement that operators sign about the state at the end of {@code epoch}.
 *
 * @param depositCursor the number of the last deposit that the state has credited, or 0
 * @param depositedTotal the sum of the credited deposits, which the registry compares with what entered the vault
 */
public record Checkpoint(
        String exchangeId,
        int generation,
        long epoch,
        long inputPosition,
        int rulesVersion,
        Digest outputHash,
        Digest stateDigest,
        Digest withdrawalRoot,
        long depositCursor,
        long depositedTotal)
        implements Signable {
    private static final String TAG = "lucerna.checkpoint.v1";

    public static Checkpoint readFrom(CanonicalReader reader) {
        reader.readTag(TAG);
        return new Checkpoint(
                reader.readString(),
                reader.readInt(),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readDigest(),
                reader.readDigest(),
                reader.readDigest(),
                reader.readLong(),
                reader.readLong());
    }

    @Override
    public void writeTo(CanonicalWriter writer) {
        writer.writeString(TAG).writeString(exchangeId).writeInt(generation).writeLong(epoch);
        writer.writeLong(inputPosition).writeInt(rulesVersion);
        writer.writeFixed(outputHash).writeFixed(stateDigest).writeFixed(withdrawalRoot);
        writer.writeLong(depositCursor).writeLong(depositedTotal);
    }
}
