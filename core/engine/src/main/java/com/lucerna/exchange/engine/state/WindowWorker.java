package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.CachePadding;

/**
 * What the order logic asks of the worker that runs it in a parallel window. That worker has the command's market to itself. Each
 * method stands for an access to state that markets share.
 */
public abstract class WindowWorker extends CachePadding {
    /** Returns the account's record once no earlier command can touch it, or else the worker's {@link AccountDeltas delta record}. */
    public abstract long routeAccount(int accountId);

    /** Returns the order that the command selects by either id, or no record. It may have closed, or belong to another account. */
    public abstract long findSelectedOrder();

    /** Waits until no earlier command can use the step budget, and returns a number that identifies the command's batch. */
    public abstract long awaitStepBudget();

    /**
     * Returns whether the command has waited for all earlier ones that can do the same. Only such a command touches an isolated
     * account, and only it may use {@link MarginSettings#changedIds}.
     */
    public abstract boolean isExclusive();

    /** Defers {@link KnownOrders#indexOrder}. */
    public abstract void deferIndexing(long order);

    /** Defers {@link KnownOrders#releaseClosedOrder}. */
    public abstract void deferRelease(long order, boolean isIndexed);

    /** Defers the removal of a closed order from both indexes, and the release of its record. */
    public abstract void deferForgetting(long order);

    /** Defers {@link QuoteGroups#addQuoteCount}. */
    public abstract void deferQuoteCount(long group, int count);

    /** Defers {@link QuoteGroups#recordFill}, which cannot fire the protection. */
    public abstract void deferQuoteFill(long group, int side, long notional);
}
