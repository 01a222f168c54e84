package com.lucerna.exchange.engine.trading.window;

/**
 * Tells a sustained backlog from a burst. One thread clears a burst within milliseconds, while a worker that has to wake, to wait
 * for a CPU or to have its code compiled can delay a window by 100 ms (journal/parallel-windows.md).
 */
final class BacklogMeter {
    /** A shorter list is no backlog. */
    private static final int MIN_LIST_BYTES = 128 << 10;
    /** About 100 ms of serial execution. */
    private static final long SUSTAINED_BYTES = 8 << 20;
    /** With the decay, this outlasts a replay's pause for a digest. */
    private static final long MAX_BYTES = 64 << 20;
    /** The level falls by 4 MB a second. */
    private static final long DECAY_NS_PER_BYTE = 250;

    private long levelBytes;
    private long lastListNs;

    /** Records a list, and returns whether it belongs to a sustained backlog. */
    boolean recordList(int inputBytes, long nowNs) {
        if (inputBytes < MIN_LIST_BYTES) {
            return false;
        }
        long decayBytes = levelBytes == 0 ? 0 : (nowNs - lastListNs) / DECAY_NS_PER_BYTE;
        levelBytes = Math.min(Math.max(0, levelBytes - decayBytes) + inputBytes, MAX_BYTES);
        lastListNs = nowNs;
        return levelBytes >= SUSTAINED_BYTES;
    }
}
