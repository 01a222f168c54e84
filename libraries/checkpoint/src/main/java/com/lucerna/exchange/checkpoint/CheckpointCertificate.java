package com.lucerna.exchange.checkpoint;

import java.util.List;

/** A checkpoint with signatures of its cluster's members. */
public record CheckpointCertificate(Checkpoint checkpoint, List<MemberSignature> signatures) {
    public CheckpointCertificate {
        signatures = List.copyOf(signatures);
    }

    public static CheckpointCertificate readFrom(CanonicalReader reader) {
        return new CheckpointCertificate(Checkpoint.readFrom(reader), reader.readList(MemberSignature::readFrom));
    }

    public void writeTo(CanonicalWriter writer) {
        checkpoint.writeTo(writer);
        writer.writeList(signatures, MemberSignature::writeTo);
    }

    /** Returns whether a majority of {@code cluster} signed the checkpoint, for that cluster's generation. */
    public boolean isSignedBy(ClusterDescription cluster) {
        return checkpoint.generation() == cluster.generation() && cluster.hasMajority(checkpoint, signatures);
    }
}
