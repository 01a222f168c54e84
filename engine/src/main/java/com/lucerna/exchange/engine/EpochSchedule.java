package com.lucerna.exchange.engine;

/**
 * Epochs end at the log times {@code originMs + n * lengthMs}, for every integer n.
 *
 * @param originMs 0 in the genesis schedule
 * @param lengthMs positive
 */
public record EpochSchedule(long originMs, long lengthMs) {
    /** Returns the first epoch end that is later than {@code timeMs}. */
    public long getNextEndMs(long timeMs) {
        return timeMs + lengthMs - Math.floorMod(timeMs - originMs, lengthMs);
    }
}
