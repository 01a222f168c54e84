package com.lucerna.exchange.engine.trading.window;

/**
 * Allows windows while they save time. They lose time when one market or the ordered accounts dominate, or when a worker lacks a
 * CPU. A credit holds their recent savings over serial execution, and only a small share of the serial time renews a spent one.
 * It starts spent, so the total time exceeds that of serial execution by at most that share and the loss of one window.
 */
final class SpeedGovernor {
    /** The most that windows can lose in a row. */
    private static final long MAX_CREDIT_NS = 20_000_000;
    /** A spent credit must reach this, which pays for the windows that bring the workers' caches up to date. */
    private static final long RESUME_CREDIT_NS = 4_000_000;
    /** Failed attempts can add the serial time divided by this. */
    private static final int RENEWAL_DIVISOR = 64;
    /** Serial execution is timed on this many bytes of inputs after each period of windows. */
    private static final long SAMPLE_BYTES = 256 << 10;
    /** The first periods are shorter, because the first samples may precede the compilation. */
    private static final long MAX_PERIOD_BYTES = 256 * SAMPLE_BYTES;

    private static final int KIB = 1_024;

    private long creditNs;
    private boolean isSuspended = true;
    private long periodBytes = 8 * SAMPLE_BYTES;
    private long bytesUntilSample;
    private long sampledBytes;
    /** A sample is its fastest run, because its first runs find their records in the workers' caches. */
    private long minNsPerKib = Long.MAX_VALUE;

    private long serialNsPerKib;

    boolean allowsWindow() {
        return !isSuspended && bytesUntilSample > 0;
    }

    /** Records a run that followed a refusal of {@link #allowsWindow}. */
    void recordSerialRun(long inputBytes, long elapsedNs) {
        minNsPerKib = Math.min(minNsPerKib, elapsedNs * KIB / Math.max(1, inputBytes));
        sampledBytes += inputBytes;
        if (sampledBytes >= SAMPLE_BYTES) {
            serialNsPerKib = minNsPerKib;
            minNsPerKib = Long.MAX_VALUE;
            sampledBytes = 0;
            periodBytes = Math.min(2 * periodBytes, MAX_PERIOD_BYTES);
            bytesUntilSample = periodBytes;
        }
        creditNs += isSuspended ? elapsedNs / RENEWAL_DIVISOR : 0;
        isSuspended &= creditNs < RESUME_CREDIT_NS;
    }

    /** {@code inputBytes} is 0 for an attempt that led to no window. */
    void recordWindow(long inputBytes, long elapsedNs) {
        long savedNs = inputBytes * serialNsPerKib / KIB - elapsedNs;
        creditNs = Math.min(creditNs + savedNs, MAX_CREDIT_NS);
        bytesUntilSample -= inputBytes;
        isSuspended = creditNs < 0;
    }
}
