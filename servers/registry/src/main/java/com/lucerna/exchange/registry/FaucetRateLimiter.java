package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.OwnerFundingRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** A token bucket of money units for all unsigned fundings. It is full after each start of a replica. The caller holds a transaction. */
final class FaucetRateLimiter {
    static final long CAPACITY = 100 * OwnerFundingRequest.MAX_FAUCET_AMOUNT;

    /** At this rate, the supply between {@link Ledger#MAX_LARGE_FAUCET_TOTAL} and {@link Ledger#MAX_FAUCET_TOTAL} lasts 9 years. */
    static final long UNITS_PER_SECOND = 500_000_000;

    private final NanoClock clock;
    private long availableAmount = CAPACITY;
    private long refillTimeNs;

    FaucetRateLimiter(NanoClock clock) {
        this.clock = clock;
        refillTimeNs = clock.nanoTime();
    }

    /** Throws if {@code amount} exceeds half of the bucket, so a burst of equal fundings leaves enough for smaller ones. */
    void acquireAmount(long amount) {
        long elapsedSeconds = TimeUnit.NANOSECONDS.toSeconds(clock.nanoTime() - refillTimeNs);
        refillTimeNs += TimeUnit.SECONDS.toNanos(elapsedSeconds);
        availableAmount = Math.min(CAPACITY, availableAmount + elapsedSeconds * UNITS_PER_SECOND);
        if (amount > availableAmount / 2) {
            throw new RegistryRefusalException(
                    RefusalCode.SUPPLY_LIMIT,
                    "amount=" + amount + " units exceeds the faucet's present maxAmount=" + availableAmount / 2
                            + "; request less, or repeat the request later");
        }
        availableAmount -= amount;
    }
}
