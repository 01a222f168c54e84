package com.lucerna.exchange.consensus.model;

/** The faults of one run. Each has lost, late and reordered messages, pauses, and power losses of any servers. */
enum Faults {
    /** Nothing may be lost, and any majority must resume. */
    POWER_LOSSES,
    /** Any operators return to any earlier disks, and each recovery hears the gateways. Nothing may be lost, and no fork may arise. */
    OPERATOR_ROLLBACKS,
    /** Gateways are rolled back too, and missing servers are declared lost. No entry may be lost that an answering server holds. */
    FORKS
}
