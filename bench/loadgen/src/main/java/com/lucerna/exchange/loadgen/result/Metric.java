package com.lucerna.exchange.loadgen.result;

/** The kinds of {@link Observation}. Unless stated, an observation is an instant and its value is a count. */
public enum Metric {
    /** The sessions of one worker that were logged in at time 0. */
    SESSIONS,
    /** A sample of the exchange's cumulative number of fills. */
    FILL_COUNT,
    RESTING_ORDER_COUNT,
    STATE_BYTES,
    /** A sample of the exchange's cumulative number of liquidations. */
    LIQUIDATION_COUNT,

    /** This and the next five: the CPU time in microseconds of such processes, from this instant until the next sample. */
    OPERATOR_CPU,

    BUSIEST_OPERATOR_CPU,
    GATEWAY_CPU,
    ARCHIVE_CPU,
    REGISTRY_CPU,
    WORKER_CPU,
    /** From the end of an epoch to its registration; the value is the epoch. */
    CHECKPOINT,
    /** From the end of an epoch until the last operator has written its snapshot. */
    SNAPSHOT,
    /** The value is in milliseconds. */
    CHECKPOINT_STALL,
    /** From the start of a fault to its undoing. */
    FAULT,
    /** An interval in which faults left the active cluster without a majority. */
    NO_MAJORITY,
    /** An interval in which a majority may have been unavailable: down, on a stalled disk, or not yet rejoined. */
    OUTAGE,
    /** Present if the times of all faults of the run are known. */
    FAULTS_CONTROLLED,
    /** From the end of a fault until the operator is under 1 s behind. */
    REJOIN,
    /** From the start of a candidate until it is under 1 s behind. */
    CATCH_UP,
    /** The value is in messages a second. */
    CATCH_UP_RATE,
    /** From the start of a candidate until its handoff or removal. */
    UPGRADE,
    HANDOFF_COMPLETED,
    HANDOFF_ABORTED,
    /** The value is the longest time, in seconds, from one oracle update until an account it breached was resolved. */
    LIQUIDATION,
    LIQUIDATED_ACCOUNTS,
    BANKRUPT_ACCOUNTS,
    BREACHES_IN_UPDATE,
    /** From a reset until the session's orders were gone. */
    DISCONNECT_CANCEL,
    ORDERS_MASS_CANCELLED,
    ORDERS_LOST_TO_HANDOFF,
    /** One worker's orders at the best preloaded bid of the market with the deepest queue. */
    ORDERS_AT_ONE_PRICE,
    RESENT_REQUESTS,
    UNEXPECTED_DISCONNECTS,
    WITHDRAWALS_PAID,
    /** The value is the lots that a sweep filled. */
    SWEEP,
    /** From a late subscriber's start until it had the whole snapshot. */
    LATE_SNAPSHOT
}
