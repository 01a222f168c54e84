package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.ClusterDescription;
import com.lucerna.exchange.checkpoint.Ed25519Signature;
import com.lucerna.exchange.checkpoint.MemberSignature;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.registry.journal.JournaledTables;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.List;

/** The last approval of each operator of the active cluster. The caller holds a transaction. */
record ApprovalTable(JournaledTables tables) {
    void addApproval(SignedApproval signed, ClusterHistory history) {
        ClusterDescription active = history.getConfirmedCluster();
        MemberSignature signature = signed.signature();
        if (!active.verifySignature(signed.approval(), signature)) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED,
                    "the signature is not that of memberId=" + signature.memberId() + " of generation="
                            + active.generation());
        }
        if (history.findAnnouncement(signed.approval().announcementId())
                .filter(record -> record.state() != ClusterRecord.State.PENDING)
                .isPresent()) {
            throw new RegistryRefusalException(
                    RefusalCode.REQUEST_ID_REUSED,
                    "announcementId=" + signed.approval().announcementId() + " already has an outcome");
        }
        if (!listSignatures().contains(signature)) {
            tables.putRow(
                    "approvals", signature.memberId(), signature.signature().toBytes());
        }
    }

    void checkMajorityApproved(Announcement announcement, ClusterDescription active) {
        Approval approval = Approval.fromAnnouncement(announcement);
        List<Integer> approverIds = listSignatures().stream()
                .filter(signature -> active.verifySignature(approval, signature))
                .map(MemberSignature::memberId)
                .toList();
        if (approverIds.size() < active.getMajorityCount()) {
            throw new RegistryRefusalException(
                    RefusalCode.NOT_APPROVED,
                    "announcementId=" + announcement.id() + " has the approval of operatorIds=" + approverIds + "; "
                            + active.getMajorityCount() + " operators of generation=" + active.generation()
                            + " must run 'lucerna upgrade approve'");
        }
    }

    private List<MemberSignature> listSignatures() {
        return tables.queryRows(
                row -> new MemberSignature(row.getInt(1), new Ed25519Signature(row.getBytes(2))),
                "SELECT member_id, signature FROM approvals ORDER BY member_id");
    }
}
