package com.lucerna.exchange.consensus;

/** Tells the leader whether one node's disk has stopped taking its entries. */
final class SyncProgress {
    static final int ELECTION_TIMEOUTS_PER_STALL = 5;

    private long lastDurableIndex;
    private long progressNs;

    void restartTimer(NodeState leader) {
        progressNs = leader.getNowNs();
    }

    /** Call it in every duty cycle, with the last index that the node has synced. */
    boolean isStalled(long durableIndex, NodeState leader) {
        if (durableIndex != lastDurableIndex || durableIndex >= leader.log.getLastIndex()) {
            lastDurableIndex = durableIndex;
            restartTimer(leader);
        }
        return getWaitNs(leader) > ELECTION_TIMEOUTS_PER_STALL * leader.getElectionTimeoutNs();
    }

    /** Returns for how long the node has had entries to sync without syncing any. */
    long getWaitNs(NodeState leader) {
        return leader.getNowNs() - progressNs;
    }
}
