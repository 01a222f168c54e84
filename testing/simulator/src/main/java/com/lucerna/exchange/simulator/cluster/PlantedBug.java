package com.lucerna.exchange.simulator.cluster;

/** A bug that the simulator wraps around the production code, to show that the checks find it. */
public enum PlantedBug {
    NONE,
    /** The log reports every appended entry as durable. */
    ACKNOWLEDGE_BEFORE_SYNC,
    /** The log reports an empty or damaged disk as intact. */
    VOTE_FROM_WIPED_DISK,
    /** The engine executes a resent request again. */
    EXECUTE_RESEND_TWICE
}
