package com.lucerna.exchange.consensus.model;

/** The design, and each way to weaken it by one rule, with the faults and the property that expose it. */
enum Variant {
    DESIGN(Faults.FORKS, Violation.LOSS),
    NO_ANCESTRY_IN_VOTES(Faults.FORKS, Violation.LOSS),
    NO_ANCESTRY_IN_APPENDS(Faults.FORKS, Violation.LOSS),
    SEQUENTIAL_BRANCH_IDS(Faults.FORKS, Violation.MISMATCH),
    RELEASE_BEFORE_CONFIRMATION(Faults.FORKS, Violation.LOSS),
    CONFIRMATION_BEFORE_WITNESS(Faults.OPERATOR_ROLLBACKS, Violation.FALSE_FORK),
    PRUNING_FORGETS_BRANCHES(Faults.POWER_LOSSES, Violation.FALSE_FORK),
    EXCLUSION_RECORD_WITHOUT_WATERMARK(Faults.OPERATOR_ROLLBACKS, Violation.LOSS),
    READMISSION_BEFORE_RECORDS(Faults.OPERATOR_ROLLBACKS, Violation.LOSS),
    HANDOFF_BEFORE_WITNESS(Faults.OPERATOR_ROLLBACKS, Violation.LOSS),
    NO_TERM_FENCE(Faults.OPERATOR_ROLLBACKS, Violation.LOSS),
    FLOOR_AT_TAIL_BASE(Faults.OPERATOR_ROLLBACKS, Violation.LOSS),
    TAIL_WITHOUT_HASH(Faults.OPERATOR_ROLLBACKS, Violation.UNCHECKED_REPLAY),
    TAIL_IN_UNCONFIRMED_BRANCH(Faults.POWER_LOSSES, Violation.NO_RESUMPTION),
    UNCOMMITTED_TAIL_BASE(Faults.POWER_LOSSES, Violation.NO_RESUMPTION),
    NO_REPAIR(Faults.POWER_LOSSES, Violation.NO_RESUMPTION),
    NO_RELAY(Faults.POWER_LOSSES, Violation.NO_RESUMPTION),
    REPAIR_WITHOUT_COMPARISON(Faults.POWER_LOSSES, Violation.LOSS);

    final Faults faults;
    final Violation violation;

    Variant(Faults faults, Violation violation) {
        this.faults = faults;
        this.violation = violation;
    }
}
