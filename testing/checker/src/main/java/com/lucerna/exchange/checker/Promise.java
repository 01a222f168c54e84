package com.lucerna.exchange.checker;

/** The promises of the exchange, by id. */
public enum Promise {
    /** An order is acknowledged only after a majority has logged it. */
    P1,
    /** An acknowledged order is never lost or reordered, and a resent request takes effect at most once. */
    P2,
    /** Each market has one gap-free event sequence, which is the same for every client. */
    P3,
    /** Acknowledged actions appear in every later read. */
    P4,
    /** The registry holds one checkpoint for an epoch. */
    P5,
    /** The registry refuses the old cluster's checkpoints from the handoff epoch on. */
    P6,
    /** A withdrawal pays only what a registered checkpoint covers, and only once. */
    P7,
    /** With a majority, orders are accepted, or refused explicitly beyond capacity. */
    P8,
    /** No upgrade causes more than 1 s with zero acknowledgments. */
    P9,
    /** No request is dropped silently, and a refused request never takes effect. */
    P10,
    /** Money is conserved, and longs equal shorts. */
    P11,
    /** A node with an old or empty disk catches up before it votes or answers. */
    P12
}
