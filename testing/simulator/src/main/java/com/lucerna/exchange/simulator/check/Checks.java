package com.lucerna.exchange.simulator.check;

import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.checker.TransferChecker;
import com.lucerna.exchange.simulator.runtime.Scheduler;

/** The checkers that all clients and servers of one run share. */
public final class Checks {
    public static final int MARKET_COUNT = 2;

    /** The value that a divergent engine writes over the last field of its outputs. No client may receive it. */
    public static final long DIVERGENT_VALUE = 0x7A7A_7A7A_7A7A_7A7AL;

    public final Verdict verdict;
    public final HistoryChecker history;
    public final TransferChecker transfers;
    public final DurabilityChecker durability;
    public final EventHistory events;
    public final AcknowledgmentGaps gaps;

    public Checks(Scheduler scheduler) {
        verdict = new Verdict(scheduler);
        history = new HistoryChecker(MARKET_COUNT, verdict.getLog());
        transfers = new TransferChecker(verdict.getLog());
        durability = new DurabilityChecker(verdict);
        events = new EventHistory(verdict);
        gaps = new AcknowledgmentGaps(scheduler);
    }
}
