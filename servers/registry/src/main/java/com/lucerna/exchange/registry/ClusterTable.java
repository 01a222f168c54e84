package com.lucerna.exchange.registry;

import static com.lucerna.exchange.registry.RequestChecks.checkRange;

import com.lucerna.exchange.checkpoint.Abort;
import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.CanonicalReader;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.Signable;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The announcements, which decide whose checkpoints each epoch accepts. The caller holds a transaction. */
final class ClusterTable {
    private final JournaledTables tables;
    private final RegistryGenesis genesis;
    private final ApprovalTable approvals;

    ClusterTable(JournaledTables tables, RegistryGenesis genesis) {
        this.tables = tables;
        this.genesis = genesis;
        approvals = new ApprovalTable(tables);
    }

    void insertInitialCluster() {
        putRecord(
                new Announcement(genesis.exchangeId(), 0, genesis.initialCluster(), 0, 0),
                null,
                ClusterRecord.State.CONFIRMED);
    }

    ClusterHistory getHistory() {
        return new ClusterHistory(tables.queryRows(
                ClusterTable::mapRecord, "SELECT announcement, signature, state FROM clusters ORDER BY ordinal"));
    }

    void addApproval(SignedApproval signed) {
        genesis.checkExchangeId(signed.approval().exchangeId());
        approvals.addApproval(signed, getHistory());
    }

    void addAnnouncement(SignedAnnouncement signed, long latestEpoch) {
        Announcement announcement = signed.announcement();
        genesis.checkExchangeId(announcement.exchangeId());
        if (!signed.isSignedBy(genesis.administratorKey())) {
            throw new RegistryRefusalException(RefusalCode.UNAUTHORIZED, "the signature is not the administrator's");
        }
        checkRange("id", announcement.id(), 1, Long.MAX_VALUE);
        checkRange("handoffEpoch", announcement.handoffEpoch(), 1, Long.MAX_VALUE);
        checkRange("rulesVersion", announcement.rulesVersion(), 1, Integer.MAX_VALUE);
        ClusterHistory history = getHistory();
        Optional<ClusterRecord> earlier = history.findAnnouncement(announcement.id());
        if (earlier.isPresent()) {
            if (!earlier.get().announcement().equals(announcement)
                    || earlier.get().state() == ClusterRecord.State.ABORTED) {
                throw new RegistryRefusalException(
                        RefusalCode.REQUEST_ID_REUSED,
                        "id=" + announcement.id() + " is taken by an announcement with state="
                                + earlier.get().state());
            }
            return;
        }
        Optional<ClusterRecord> pending = history.findPending();
        if (pending.isPresent()) {
            throw new RegistryRefusalException(
                    RefusalCode.ANNOUNCEMENT_PENDING,
                    "the announcement with id=" + pending.get().announcement().id()
                            + " is neither aborted nor confirmed by a checkpoint");
        }
        int confirmedGeneration = history.getConfirmedCluster().generation();
        if (announcement.handoffEpoch() <= latestEpoch || announcement.cluster().generation() <= confirmedGeneration) {
            throw new RegistryRefusalException(
                    RefusalCode.STALE_ANNOUNCEMENT,
                    "handoffEpoch=" + announcement.handoffEpoch() + " must exceed latestEpoch=" + latestEpoch
                            + ", and generation=" + announcement.cluster().generation() + " must exceed "
                            + confirmedGeneration);
        }
        approvals.checkMajorityApproved(announcement, history.getConfirmedCluster());
        putRecord(announcement, signed.signature(), ClusterRecord.State.PENDING);
    }

    void abortAnnouncement(AbortCertificate certificate) {
        Abort abort = certificate.abort();
        genesis.checkExchangeId(abort.exchangeId());
        ClusterHistory history = getHistory();
        ClusterRecord record = history.findAnnouncement(abort.announcementId())
                .orElseThrow(() -> new RegistryRefusalException(
                        RefusalCode.UNKNOWN_ANNOUNCEMENT, "no announcement has id=" + abort.announcementId()));
        if (record.state() == ClusterRecord.State.CONFIRMED) {
            throw new RegistryRefusalException(
                    RefusalCode.HANDOFF_CONFIRMED,
                    "the cluster announced with id=" + abort.announcementId() + " has taken over");
        }
        List<ClusterRecord> earlierRecords =
                history.records().subList(0, history.records().indexOf(record));
        checkMajority(
                new ClusterHistory(earlierRecords).getConfirmedCluster(),
                abort.generation(),
                abort,
                certificate.signatures());
        setState(record, ClusterRecord.State.ABORTED);
    }

    /** Checks that the epoch's cluster signed {@code certificate}, and confirms that cluster if it was pending. */
    void confirmSigners(CheckpointCertificate certificate) {
        Checkpoint checkpoint = certificate.checkpoint();
        genesis.checkExchangeId(checkpoint.exchangeId());
        ClusterRecord record = getHistory().getRecordForEpoch(checkpoint.epoch());
        Announcement announcement = record.announcement();
        checkMajority(announcement.cluster(), checkpoint.generation(), checkpoint, certificate.signatures());
        if (checkpoint.rulesVersion() < announcement.rulesVersion()) {
            throw new RegistryRefusalException(
                    RefusalCode.INCONSISTENT_CHECKPOINT,
                    "rulesVersion=" + checkpoint.rulesVersion() + " is below the announced rulesVersion="
                            + announcement.rulesVersion());
        }
        setState(record, ClusterRecord.State.CONFIRMED);
    }

    /** Adds a lost record, or gives a pending one its lost outcome. Returns whether that changed the table. */
    boolean restoreRecord(ClusterRecord lost) {
        boolean isMissing = getHistory()
                .findAnnouncement(lost.announcement().id())
                .map(known -> known.announcement().equals(lost.announcement())
                        && known.state() == ClusterRecord.State.PENDING
                        && lost.state() != known.state())
                .orElse(true);
        if (isMissing) {
            putRecord(lost.announcement(), lost.signature(), lost.state());
        }
        return isMissing;
    }

    private static void checkMajority(
            ClusterDescription cluster, int generation, Signable statement, List<MemberSignature> signatures) {
        if (generation != cluster.generation()) {
            throw new RegistryRefusalException(
                    RefusalCode.WRONG_CLUSTER, "generation=" + generation + ", expected=" + cluster.generation());
        }
        if (!cluster.hasMajority(statement, signatures)) {
            throw new RegistryRefusalException(
                    RefusalCode.NO_MAJORITY,
                    "expected valid signatures of " + cluster.getMajorityCount() + " distinct members of generation="
                            + generation);
        }
    }

    private void setState(ClusterRecord record, ClusterRecord.State state) {
        if (record.state() != state) {
            putRecord(record.announcement(), record.signature(), state);
        }
    }

    private void putRecord(Announcement announcement, @Nullable Ed25519Signature signature, ClusterRecord.State state) {
        long ordinal = tables.findRow(
                        row -> row.getLong(1),
                        "SELECT ordinal FROM clusters WHERE announcement_id = ?",
                        announcement.id())
                .orElseGet(() -> tables.queryLong("SELECT max(ordinal) FROM clusters") + 1);
        tables.putRow(
                "clusters",
                ordinal,
                announcement.id(),
                announcement.toBytes(),
                signature == null ? null : signature.toBytes(),
                state.name());
    }

    private static ClusterRecord mapRecord(ResultSet row) throws SQLException {
        byte[] signature = row.getBytes(2);
        return new ClusterRecord(
                Announcement.readFrom(new CanonicalReader(row.getBytes(1))),
                signature == null ? null : new Ed25519Signature(signature),
                ClusterRecord.State.valueOf(row.getString(3)));
    }
}
