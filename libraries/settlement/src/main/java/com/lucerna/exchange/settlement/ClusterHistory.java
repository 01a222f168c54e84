package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import java.util.List;
import java.util.Optional;

/** The initial cluster followed by every announcement, in the order of registration. */
public record ClusterHistory(List<ClusterRecord> records) {
    public ClusterHistory {
        records = List.copyOf(records);
    }

    /** Returns the last confirmed cluster. It is the active one unless the pending one has taken over. */
    public ClusterDescription getConfirmedCluster() {
        return records.reversed().stream()
                .filter(record -> record.state() == ClusterRecord.State.CONFIRMED)
                .findFirst()
                .orElseThrow()
                .announcement()
                .cluster();
    }

    public Optional<ClusterRecord> findPending() {
        return records.stream()
                .filter(record -> record.state() == ClusterRecord.State.PENDING)
                .findFirst();
    }

    public Optional<ClusterRecord> findAnnouncement(long id) {
        return records.stream()
                .filter(record -> record.announcement().id() == id)
                .findFirst();
    }

    /** Returns the only cluster whose checkpoint the registry accepts for {@code epoch}. */
    public ClusterRecord getRecordForEpoch(long epoch) {
        return records.reversed().stream()
                .filter(record -> record.state() != ClusterRecord.State.ABORTED
                        && record.announcement().handoffEpoch() <= epoch)
                .findFirst()
                .orElse(records.getFirst());
    }

    /** Returns whether a majority of its epoch's cluster signed {@code certificate} for this exchange. */
    public boolean verifyCertificate(CheckpointCertificate certificate) {
        var announcement = getRecordForEpoch(certificate.checkpoint().epoch()).announcement();
        return certificate.checkpoint().exchangeId().equals(announcement.exchangeId())
                && certificate.isSignedBy(announcement.cluster());
    }
}
