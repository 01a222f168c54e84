package com.lucerna.exchange.engine;

/**
 * The failed checks of the initial margin that release 9953d830 passed on a stale cache. That depended on its restores and
 * reads, so only recorded output hashes identify them. It is asked only under rules version 5, on any of the engine's threads.
 */
@FunctionalInterface
public interface MarginWaivers {
    MarginWaivers NONE = (_, _, _, _) -> false;

    /** Returns whether the account may raise its exposure to {@code exposureLots} in the batch at {@code position}. */
    boolean isWaived(long position, int accountId, int marketId, long exposureLots);
}
