package com.lucerna.exchange.loadgen.session;

import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.util.function.Supplier;

/** Repeats calls of the registry, all of which are idempotent, while it is unavailable. */
public final class RegistryCalls {
    private static final int MAX_ATTEMPT_COUNT = 600;
    private static final double RETRY_DELAY_SECONDS = 0.5;

    private RegistryCalls() {}

    public static <T> T callWithRetries(Supplier<T> call) {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return call.get();
            } catch (RegistryUnavailableException e) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                RunClock.sleepSeconds(RETRY_DELAY_SECONDS);
            }
        }
    }

    public static void runWithRetries(Runnable call) {
        callWithRetries(() -> {
            call.run();
            return true;
        });
    }
}
