package com.lucerna.exchange.checkpoint;

/** One operator: its signing key and the addresses of its consensus, order, feed, snapshot and status listeners. */
public record ClusterMember(
        int id,
        VerifyingKey publicKey,
        String host,
        int peerPort,
        int orderPort,
        int feedPort,
        int snapshotPort,
        int statusPort) {
    public static ClusterMember readFrom(CanonicalReader reader) {
        return new ClusterMember(
                reader.readInt(),
                new VerifyingKey(reader.readFixed(VerifyingKey.LENGTH_BYTES)),
                reader.readString(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt(),
                reader.readInt());
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeInt(id).writeFixed(publicKey).writeString(host);
        writer.writeInt(peerPort)
                .writeInt(orderPort)
                .writeInt(feedPort)
                .writeInt(snapshotPort)
                .writeInt(statusPort);
    }
}
