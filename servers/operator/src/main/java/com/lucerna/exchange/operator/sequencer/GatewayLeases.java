package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.consensus.RaftNode;
import com.lucerna.exchange.protocol.sbe.Admission;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs each {@link ShardLease} and the {@link ServiceLease}, and logs their expiries. Renewals add nothing to the log. */
final class GatewayLeases {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayLeases.class);

    private final ShardTable shards;
    private final Sequencer sequencer;
    private final RaftNode raft;
    private final ServiceLease serviceLease;
    private long lastCheckNs;

    GatewayLeases(ShardTable shards, Sequencer sequencer, RaftNode raft, long nowNs) {
        this.shards = shards;
        this.sequencer = sequencer;
        this.raft = raft;
        serviceLease = new ServiceLease(nowNs);
        lastCheckNs = nowNs;
    }

    /**
     * Call it with each status.
     *
     * @param wasReading whether this operator has run and read the shards' links since the previous call
     */
    void checkLeases(boolean hasRoleChanged, boolean wasReading, Admission admission, long nowNs) {
        boolean isLeading = sequencer.isAccepting() && !hasRoleChanged;
        boolean isLogAdvancing = isLeading ? !sequencer.isLogStalled(nowNs) : raft.hasLiveLeader();
        long elapsedNs = wasReading && isLogAdvancing ? nowNs - lastCheckNs : 0;
        lastCheckNs = nowNs;

        boolean isAnyShardServing = false;
        for (Shard shard : shards.getShards()) {
            isAnyShardServing |= shard.isServing(nowNs);
            shard.lease.advanceTime(shard.isHeard, elapsedNs, nowNs);
            shard.isHeard = false;
            if (!isLeading) {
                shard.lease.postponeExpiry();
            } else if (shard.lease.pollExpiry()) {
                disconnectShard(shard);
            }
        }

        sequencer.getSilentGateways().updateGateways(shards.getShards());

        if (!isLeading) {
            serviceLease.revokeLease(isAnyShardServing, nowNs);
        }
        boolean isAdmitting = isLeading && wasReading && admission != Admission.NONE;
        if (serviceLease.advanceTime(isAdmitting, isAnyShardServing, sequencer.getVerifiedAgeNs(nowNs), nowNs)) {
            sequencer.requestBatch();
        }
        sequencer.setOutageMs(serviceLease.getOutageMs(nowNs));
    }

    private void disconnectShard(Shard shard) {
        long sinceExitMs = shard.lease.getTimeSinceExitMs();
        LOG.warn(
                "Disconnecting the sessions of the {} gateway shardId={}",
                sinceExitMs > 0 ? "stopped" : "silent",
                shard.id);
        shard.closeLink();
        shard.closeControlLink();
        sequencer.offerShardLoss(shard.id, Math.max(sinceExitMs, shard.lease.getSilenceMs()));
    }
}
