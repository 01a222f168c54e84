package com.lucerna.exchange.operator.snapshot.peer;

import com.lucerna.exchange.checkpoint.Abort;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.CanonicalWriter;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.Signable;
import com.lucerna.exchange.replication.snapshot.SnapshotHeader;
import java.util.List;

/**
 * Everything that an operator tells its peers about checkpoints. Each summary replaces the previous one, so a lost
 * message or a restart needs no repair.
 *
 * @param snapshots the snapshots that are durable on the sender
 * @param votes the sender's signatures on checkpoints that it computed since its last restore
 * @param partialSnapshots the snapshot that the sender is saving, if any
 */
public record PeerSummary(
        List<SnapshotHeader> snapshots,
        List<Vote<Checkpoint>> votes,
        List<CheckpointCertificate> certificates,
        List<Vote<Abort>> abortVotes,
        List<PartialSnapshot> partialSnapshots) {
    public static final PeerSummary EMPTY = new PeerSummary(List.of(), List.of(), List.of(), List.of(), List.of());

    /** One member's signature on a statement. */
    public record Vote<T extends Signable>(T statement, MemberSignature signature) {
        void writeTo(CanonicalWriter writer) {
            statement.writeTo(writer);
            signature.writeTo(writer);
        }
    }

    public static PeerSummary readFrom(CanonicalReader reader) {
        return new PeerSummary(
                reader.readList(SnapshotHeader::readFrom),
                reader.readList(input -> new Vote<>(Checkpoint.readFrom(input), MemberSignature.readFrom(input))),
                reader.readList(CheckpointCertificate::readFrom),
                reader.readList(input -> new Vote<>(Abort.readFrom(input), MemberSignature.readFrom(input))),
                reader.readList(PartialSnapshot::readFrom));
    }

    public void writeTo(CanonicalWriter writer) {
        writer.writeList(snapshots, SnapshotHeader::writeTo).writeList(votes, Vote::writeTo);
        writer.writeList(certificates, CheckpointCertificate::writeTo).writeList(abortVotes, Vote::writeTo);
        writer.writeList(partialSnapshots, PartialSnapshot::writeTo);
    }

    public boolean hasSnapshot(Checkpoint checkpoint) {
        return snapshots.stream().anyMatch(header -> header.checkpoint().equals(checkpoint));
    }
}
