package com.lucerna.exchange.operator;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.consensus.MissingEvidence;
import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.protocol.Limits;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Tells the administrator which servers this operator's recovery waits for. */
record RecoveryAlarms(OperatorSpec spec, RaftNode raft) {
    List<String> listAwaitedServers() {
        MissingEvidence missing = raft.getMissingEvidence();
        return Stream.concat(listOperatorNames(missing.peerIds()).stream(), listGatewayNames(missing).stream())
                .toList();
    }

    void addAlarms(List<String> alarms) {
        MissingEvidence missing = raft.getMissingEvidence();
        if (missing.isBlocking()) {
            alarms.add("Orders are refused, because a rollback of this disk cannot be ruled out. Start either "
                    + String.join(" and ", listOperatorNames(missing.peerIds())) + " or "
                    + String.join(" and ", listGatewayNames(missing))
                    + " with the data that it had, or run 'lucerna declare-lost'.");
        }
        raft.findFork()
                .ifPresent(
                        fork -> alarms.add(
                                "The history of "
                                        + String.join(" and ", listOperatorNames(fork.firstNodeIds()))
                                        + " has forked from that of "
                                        + String.join(" and ", listOperatorNames(fork.secondNodeIds()))
                                        + ", and neither side follows the other. Stop the side that was abandoned, and start it with empty disks."));
        if (raft.isBehindWitnesses() && !raft.hasLiveLeader()) {
            alarms.add("A gateway has released entries that this log lacks; an operator that holds them must lead.");
        }
    }

    private List<String> listOperatorNames(Set<Integer> operatorIds) {
        return operatorIds.stream()
                .sorted()
                .map(peerId -> Deployment.getOperatorName(spec.getGeneration(), peerId))
                .toList();
    }

    private static List<String> listGatewayNames(MissingEvidence missing) {
        return missing.witnessIds().stream()
                .sorted()
                .map(shardId -> Deployment.getGatewayName(shardId / Limits.MAX_SHARDS_PER_GATEWAY))
                .distinct()
                .toList();
    }
}
