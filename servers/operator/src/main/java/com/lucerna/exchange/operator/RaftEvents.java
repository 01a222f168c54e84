package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftListener;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.consensus.RaftRole;
import com.lucerna.exchange.operator.sequencer.WitnessSet;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.ExclusionRecord;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the events of Raft, and passes them to the parts that act on them. */
final class RaftEvents implements RaftListener {
    private static final Logger LOG = LoggerFactory.getLogger(RaftEvents.class);

    private final OperatorSpec spec;
    private final ConsensusParts parts;
    private long leaderTerm;
    private long electionCount;
    private boolean isRecoveryUnconfirmed;

    RaftEvents(OperatorSpec spec, ConsensusParts parts) {
        this.spec = spec;
        this.parts = parts;
    }

    long getElectionCount() {
        return electionCount;
    }

    boolean isRecoveryUnconfirmed() {
        return isRecoveryUnconfirmed;
    }

    @Override
    public void onRoleChange(RaftRole role, long term, int leaderId) {
        if (leaderId != RaftNode.NO_NODE && term != leaderTerm) {
            leaderTerm = term;
            electionCount++;
            LOG.info(
                    "Operator id={} leads generation={} in term={}, after {}",
                    leaderId,
                    spec.getGeneration(),
                    term,
                    parts.raft.getLeaderChangeReason());
        }
    }

    @Override
    public void onWitnessQuery(long term) {
        parts.orderPort.queryWitnesses(term);
        if (term != 0) {
            parts.readmissions.sendQueries(term, parts.orderPort.getWitnessSet().findLatestRecord());
        }
    }

    @Override
    public void onWitnessRequired(long term, long index) {
        parts.orderPort.sendCommitNotice(term, index);
    }

    @Override
    public Set<Integer> listMissingWitnesses(Set<Integer> answeredIds, long term, int nodeMask) {
        WitnessSet witnessSet = parts.orderPort.getWitnessSet();
        ExclusionRecord record = witnessSet.findLatestRecord();
        // An inherited record has no order with the imported states, but a standby has no result that a readmission
        // could have exposed.
        boolean isStandby = parts.importer != null && parts.importer.isSourceActive();
        return witnessSet.listMissingShards(
                answeredIds,
                isStandby ? record.gatewayIndexes() : parts.readmissions.listExcludedGateways(term, record, nodeMask));
    }

    @Override
    public boolean isMembershipOutdated() {
        return parts.peerProtocol.isMembershipOutdated();
    }

    @Override
    public void onRecovered(boolean isUnconfirmed) {
        isRecoveryUnconfirmed = isUnconfirmed;
        if (isUnconfirmed) {
            LOG.warn("Recovered without a server that was declared lost; a rollback of this disk could be undetected");
        } else {
            LOG.info("Recovered; this operator votes again");
        }
    }

    @Override
    public void onLogTruncated(long firstRemovedIndex, boolean wasCommitted) {
        parts.standbys.getArchivePin().recordTruncation(firstRemovedIndex);
        if (parts.replica.getProgress().getSubmittedIndex() >= firstRemovedIndex) {
            parts.restorer.requestRestore(
                    0,
                    "the executed entries from index=" + firstRemovedIndex + " were replaced, with wasCommitted="
                            + wasCommitted);
        }
    }
}
