package com.lucerna.exchange.engine.trading.window;

/**
 * Allows windows while they save time. They lose time when one market or the ordered accounts dominate, or when a worker lacks a
 * CPU. A credit holds their recent savings over serial execution, and only a small share of the serial time renews a spent one.
 */
final class SpeedGovernor {
    /** Pays for the first windows, which run while their code is compiled. */
    private static final long INITIAL_CREDIT_NS = 1_000_000_000;
    /** The most that windows can lose in a row after that. */
    private static final long MAX_CREDIT_NS = 20_000_000;
    /** A spent credit must reach this, which pays for the windows that bring the workers' caches up to date. */
    private static final long RESUME_CREDIT_NS = 4_000_000;
    /** Failed attempts can add the serial time divided by this. */
    private static final int RENEWAL_DIVISOR = 64;
    /** Serial execution is measured on the last 1/256 of each period of inputs. */
    private static final long PERIOD_BYTES = 64 << 20;

    private static final long SAMPLE_BYTES = PERIOD_BYTES / 256;
    private static final int KIB = 1_024;

    private long creditNs = INITIAL_CREDIT_NS;
    private boolean isSuspended;
    private long bytesUntilSample;
    // Decaying sums over the serial runs that this class has asked for.
    private long serialNs;
    private long serialBytes;

    boolean allowsWindow() {
        return !isSuspended && bytesUntilSample > 0;
    }

    /** Records a run that followed a refusal of {@link #allowsWindow}. */
    void recordSerialRun(long inputBytes, long elapsedNs) {
        serialNs += elapsedNs;
        serialBytes += inputBytes;
        if (serialBytes > 4 * SAMPLE_BYTES) {
            serialNs /= 2;
            serialBytes /= 2;
        }
        bytesUntilSample -= inputBytes;
        if (bytesUntilSample <= -SAMPLE_BYTES) {
            bytesUntilSample = PERIOD_BYTES;
        }
        creditNs += elapsedNs / RENEWAL_DIVISOR;
        isSuspended &= creditNs < RESUME_CREDIT_NS;
    }

    /** {@code inputBytes} is 0 for an attempt that led to no window. */
    void recordWindow(long inputBytes, long elapsedNs) {
        long savedNs = inputBytes * (serialNs * KIB / Math.max(1, serialBytes)) / KIB - elapsedNs;
        // The initial credit also ends as windows run.
        creditNs = Math.min(creditNs + savedNs, Math.max(MAX_CREDIT_NS, creditNs - elapsedNs));
        bytesUntilSample = Math.max(0, bytesUntilSample - inputBytes);
        isSuspended = creditNs < 0;
    }
}
