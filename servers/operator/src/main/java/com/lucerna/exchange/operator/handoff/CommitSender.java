package com.lucerna.exchange.operator.handoff;

import com.lucerna.exchange.checkpoint.SigningKey;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.replica.CommitWitnesses;
import com.lucerna.exchange.operator.replica.ControlEntries;
import com.lucerna.exchange.operator.replica.Replica;
import com.lucerna.exchange.operator.sequencer.OrderPort;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.sbe.CommitProofEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.concurrent.TimeUnit;

/**
 * Blue's two indirect routes for a COMMIT that green is slow to confirm. While no gateway has witnessed it, green is asked
 * to find a witness. From then on the gateways get a signed copy, which they pass to green.
 */
public final class CommitSender {
    /** Exceeds the time of an undisturbed handoff, which therefore has no extra work. */
    private static final long DELAY_NS = TimeUnit.MILLISECONDS.toNanos(30);

    private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final OperatorSpec spec;
    private final SigningKey key;
    private final RaftNode raft;
    private final Replica replica;
    private final ControlEntries controlEntries;
    private final CommitWitnesses witnesses;
    private final StandbyLinks standbys;
    private final OrderPort orderPort;
    private final FrameWriter writer = new FrameWriter();
    private final CommitProofEncoder proof = new CommitProofEncoder();
    private boolean isSigned;
    private long dueNs;

    public CommitSender(
            OperatorSpec spec,
            SigningKey key,
            RaftNode raft,
            Replica replica,
            CommitWitnesses witnesses,
            StandbyLinks standbys,
            OrderPort orderPort) {
        this.spec = spec;
        this.key = key;
        this.raft = raft;
        this.replica = replica;
        this.controlEntries = replica.getControlEntries();
        this.witnesses = witnesses;
        this.standbys = standbys;
        this.orderPort = orderPort;
    }

    /** Call it periodically. */
    public void sendCommitIfDue(long nowNs) {
        ClusterState state = replica.getSubmittedState();
        StandbyProgress witnessReport = standbys.pollWitnessReport();
        if (state.getGeneration() <= spec.getGeneration()
                || controlEntries.isSuccessorActive()
                || !raft.isRecovered()
                || !controlEntries.isPhaseVerified()) {
            dueNs = nowNs + DELAY_NS;
            standbys.requestWitness(0, 0);
            return;
        }
        // The report does not name its gateway, which could be an excluded one.
        if (witnessReport != null && state.getExcludedGateways().isEmpty()) {
            witnesses.onWitnessReply(witnessReport.witnessedTerm, witnessReport.witnessedIndex);
        }
        if (nowNs - dueNs < 0) {
            return;
        }
        boolean isWitnessed = controlEntries.isPhaseFinal();
        standbys.requestWitness(raft.getTerm(), isWitnessed ? 0 : witnesses.getNoticeIndex());
        if (isWitnessed) {
            dueNs = nowNs + RESEND_INTERVAL_NS;
            sendProof(state);
        }
    }

    private void sendProof(ClusterState state) {
        if (!isSigned) {
            isSigned = true;
            long hashPrefix = replica.getHasher().getHistory().getHashPrefix(controlEntries.getLastHandoffIndex());
            CommitProofs.encodeProof(writer.begin(proof), spec, key, state, hashPrefix);
        }
        orderPort.sendToShards(writer, proof);
    }
}
