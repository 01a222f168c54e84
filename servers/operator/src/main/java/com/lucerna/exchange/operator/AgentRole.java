package com.lucerna.exchange.operator;

/** The agents of an {@link OperatorNode}. In production each has a thread. */
public enum AgentRole {
    CONSENSUS,
    /** Reads, decrypts, encrypts and writes for the consensus agent's links to the gateways. */
    ORDER_PORT,
    /** The same for every second gateway, because one thread saturates in a burst. */
    SECOND_ORDER_PORT,
    ENGINE,
    /** Hashes the outputs of a replay. */
    HASHER,
    FEED,
    /** Blocks on the snapshot volume. */
    SNAPSHOT,
    /** Blocks on the registry. */
    REGISTRY,
    /** Faults in the memory that the engine is about to use. Optional. */
    MEMORY
}
