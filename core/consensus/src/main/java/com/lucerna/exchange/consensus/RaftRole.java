package com.lucerna.exchange.consensus;

/** The role of a node in its current term. A recovering node is always a follower. */
public enum RaftRole {
    FOLLOWER,
    /** Collects pre-votes, without having raised its term. */
    PRE_CANDIDATE,
    CANDIDATE,
    LEADER
}
