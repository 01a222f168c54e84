package com.lucerna.exchange.webapi.account;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.session.LoginProbe;
import com.lucerna.exchange.webapi.session.SharedRead;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;

/**
 * The generation and expiry of an API key's listen key. All gateways share them as the connection number of one slot: the
 * generation is above the expiry, so a renewal, a deletion and a replacement each raise the number, and none undoes a later one.
 */
public final class ListenKeyLease {
    private static final int SLOT = Limits.FIRST_MARKET_DATA_SLOT - 1;
    private static final long LIFETIME_S = TimeUnit.HOURS.toSeconds(1);

    /** Generation 0 without an expiry. It exceeds the Unix microseconds up to which a restored exchange refuses logins. */
    private static final long INITIAL_NUMBER = 1L << 62;

    private final LoginProbe probe;
    private final UserSubscribers subscribers;
    private final EpochClock clock;
    private final SharedRead<Lease> leaseRead = new SharedRead<>(this::readLease);
    private Lease knownLease = new Lease(INITIAL_NUMBER);

    private record Lease(long number) {
        static Lease create(int generation, long expiryS) {
            return new Lease(INITIAL_NUMBER + ((long) generation << Integer.SIZE) + expiryS);
        }

        int getGeneration() {
            return (int) ((number - INITIAL_NUMBER) >> Integer.SIZE);
        }

        long getExpiryS() {
            return Integer.toUnsignedLong((int) number);
        }
    }

    ListenKeyLease(LoginProbe probe, UserSubscribers subscribers, EpochClock clock) {
        this.probe = probe;
        this.subscribers = subscribers;
        this.clock = clock;
    }

    /** Renews the listen key, or replaces one that has ended, and returns its generation. */
    public CompletableFuture<Integer> createKey() {
        return leaseRead
                .readValue()
                .thenCompose(lease -> startLifetime(lease.getGeneration() + (isValid(lease) ? 0 : 1)))
                .thenCompose(lease -> isValid(lease) ? completedFuture(lease.getGeneration()) : createKey());
    }

    /** Renews the listen key and returns its generation, or fails if it has ended. */
    public CompletableFuture<Integer> renewKey() {
        return leaseRead
                .readValue()
                .thenCompose(lease -> startLifetime(requireValid(lease).getGeneration()))
                .thenApply(lease -> requireValid(lease).getGeneration());
    }

    public CompletableFuture<?> deleteKey() {
        return leaseRead
                .readValue()
                .thenCompose(lease -> !isValid(lease)
                        ? completedFuture(lease)
                        : writeLease(Lease.create(lease.getGeneration() + 1, 0)).exceptionally(_ -> {
                            throw new ApiException(
                                    ApiException.OUTCOME_UNKNOWN, "The outcome is unknown. Repeat the call.");
                        }));
    }

    /** Reads the lease, and then runs {@code action} if the listen key of {@code generation} is valid. */
    public CompletableFuture<Void> runIfValid(int generation, Runnable action) {
        // Each read is a log entry, so a key that is known to be replaced gets none.
        return (generation < knownLease.getGeneration() ? completedFuture(knownLease) : leaseRead.readValue())
                .thenRun(() -> {
                    if (requireValid(knownLease).getGeneration() != generation) {
                        throw createMissingKeyError();
                    }
                    action.run();
                });
    }

    /** Closes the open streams if their listen key has expired, or was deleted at another gateway. */
    @SuppressWarnings("FutureReturnValueIgnored") // The next check repeats a failed read.
    void checkStreams() {
        if (!subscribers.isEmpty()) {
            leaseRead.readValue();
        }
    }

    /** The first use starts the lifetime of generation 0, which an earlier release may have issued. */
    private CompletableFuture<Lease> readLease() {
        return writeLease(new Lease(INITIAL_NUMBER))
                .thenCompose(lease -> lease.number() == INITIAL_NUMBER ? startLifetime(0) : completedFuture(lease));
    }

    private CompletableFuture<Lease> startLifetime(int generation) {
        return writeLease(Lease.create(generation, getNowS() + LIFETIME_S));
    }

    /** Returns the latest lease, which is {@code lease} unless a later one exists. */
    private CompletableFuture<Lease> writeLease(Lease lease) {
        if (lease.number() != INITIAL_NUMBER && lease.number() <= knownLease.number()) {
            return completedFuture(knownLease);
        }
        return probe.logIn(SLOT, lease.number()).thenApply(number -> {
            int previousGeneration = knownLease.getGeneration();
            knownLease = new Lease(Math.max(number, knownLease.number()));
            if (knownLease.getGeneration() != previousGeneration || !isValid(knownLease)) {
                subscribers.closeAll("the listenKey has expired or was deleted");
            }
            return knownLease;
        });
    }

    private boolean isValid(Lease lease) {
        return getNowS() < lease.getExpiryS();
    }

    private Lease requireValid(Lease lease) {
        if (!isValid(lease)) {
            throw createMissingKeyError();
        }
        return lease;
    }

    private static ApiException createMissingKeyError() {
        return new ApiException(
                ApiException.BAD_LISTEN_KEY, "This listenKey does not exist; it has expired or was deleted.");
    }

    private long getNowS() {
        return TimeUnit.MILLISECONDS.toSeconds(clock.time());
    }
}
