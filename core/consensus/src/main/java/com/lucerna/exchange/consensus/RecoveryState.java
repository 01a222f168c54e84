package com.lucerna.exchange.consensus;

/** The progress of the recovery that every start begins with. */
public enum RecoveryState {
    /** Waits for a leader to commit its REJOIN entry and, if its disk is intact, asks whether such a leader exists. */
    REJOINING,
    /** Found no such leader, adopted a new term and waits for a majority to adopt it and report their logs. */
    QUERYING_PEERS,
    /** A majority has answered; waits for the other peers or for every witness. */
    QUERYING_WITNESSES,
    /** Votes and counts toward commit. */
    RECOVERED
}
