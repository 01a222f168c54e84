package com.lucerna.exchange.operator.replica;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.link.PeerLinks;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.protocol.sbe.ReadmissionQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ReadmissionQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ReadmissionReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ReadmissionReplyEncoder;
import java.util.HashSet;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Asks the operators whether their logs readmit a gateway that the gateways' records exclude. A leader logs a readmission only after
 * those records are replaced, so such an entry shows that a gateway's disk was rolled back, and the recovery needs that gateway.
 */
public final class ReadmissionCheck {

    /** {@code term} is that of the recovery. The other two components identify the record's entry. */
    private record Query(long term, long recordTerm, long recordIndex) {
        Query(long term, ExclusionRecord record) {
            this(term, record.term(), record.logIndex());
        }
    }

    private record Reply(Query query, Set<Integer> admittedGateways) {}

    private final int operatorId;
    private final RaftNode raft;
    private final PeerLinks peers;
    private final WitnessSetScanner scanner;

    private final int operatorCount;

    private final Int2ObjectHashMap<Query> queriesByOperatorId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Reply> repliesByOperatorId = new Int2ObjectHashMap<>();

    public ReadmissionCheck(
            OperatorSpec spec, RaftNode raft, RaftLog log, Replica replica, StateRestorer restorer, PeerLinks peers) {
        operatorId = spec.operatorId();
        this.raft = raft;
        this.peers = peers;
        scanner = new WitnessSetScanner(log, replica, restorer);
        operatorCount = spec.getOperatorCount();
    }

    /** Sends the query to each operator that has not answered it. The recovery of {@code term} repeats this call. */
    public void sendQueries(long term, ExclusionRecord record) {
        var query = new Query(term, record);
        for (int id = 0; id < operatorCount && !record.gatewayIndexes().isEmpty(); id++) {
            if (!canAnswer(id) || hasAnswered(id, query)) {
                continue;
            }
            if (id == operatorId) {
                queriesByOperatorId.put(id, query);
            } else {
                peers.sendMessage(
                        id,
                        peers.beginMessage(new ReadmissionQueryEncoder())
                                .term(term)
                                .recordTerm(record.term())
                                .recordLogIndex(record.logIndex()));
            }
        }
    }

    private boolean canAnswer(int id) {
        return id == operatorId || peers.isConnected(id);
    }

    private boolean hasAnswered(int id, Query query) {
        Reply reply = repliesByOperatorId.get(id);
        return reply != null && reply.query().equals(query);
    }

    /** Returns the gateways of {@code record} that no operator in {@code operatorMask} has readmitted, or none until all have answered. */
    public Set<Integer> listExcludedGateways(long term, ExclusionRecord record, int operatorMask) {
        Set<Integer> excluded = new HashSet<>(record.gatewayIndexes());
        for (int id = 0; id < operatorCount; id++) {
            Reply reply = repliesByOperatorId.get(id);
            if (reply != null && reply.query().equals(new Query(term, record))) {
                excluded.removeAll(reply.admittedGateways());
            } else if ((operatorMask & (1 << id)) != 0 && canAnswer(id)) {
                return Set.of();
            }
        }
        return excluded;
    }

    public void onQuery(int peerId, ReadmissionQueryDecoder query) {
        queriesByOperatorId.put(peerId, new Query(query.term(), query.recordTerm(), query.recordLogIndex()));
    }

    public void onReply(int peerId, ReadmissionReplyDecoder reply) {
        byte[] mask = new byte[ExclusionRecord.MASK_BYTES];
        reply.getAdmittedMask(mask, 0, mask.length);
        var query = new Query(reply.term(), reply.recordTerm(), reply.recordLogIndex());
        repliesByOperatorId.put(peerId, new Reply(query, ExclusionRecord.decodeMask(mask)));
    }

    /** Scans the log while a query is pending, answers at its end, and returns the amount of work. */
    public int answerQueries() {
        if (queriesByOperatorId.isEmpty()) {
            return 0;
        }
        int workCount = scanner.scanEntries();
        if (scanner.isScanComplete()) {
            scanner.closeReader();
            queriesByOperatorId.forEach(this::answerQuery);
            workCount += queriesByOperatorId.size();
            queriesByOperatorId.clear();
        }
        return workCount;
    }

    private void answerQuery(int id, Query query) {
        // Until this operator has adopted the term, an earlier leader can still extend its log.
        if (raft.getTerm() < query.term()) {
            return;
        }
        Set<Integer> admitted = scanner.listAdmittedGateways(query.recordTerm(), query.recordIndex());
        if (id == operatorId) {
            repliesByOperatorId.put(id, new Reply(query, admitted));
        } else {
            peers.sendMessage(
                    id,
                    peers.beginMessage(new ReadmissionReplyEncoder())
                            .term(query.term())
                            .recordTerm(query.recordTerm())
                            .recordLogIndex(query.recordIndex())
                            .putAdmittedMask(ExclusionRecord.encodeMask(admitted), 0, ExclusionRecord.MASK_BYTES));
        }
    }
}
