package com.lucerna.exchange.engine;

/**
 * Epochs end at the log times {@code originMs + n * lengthMs}, for each n from 0.
 *
 * @param originMs 0 in the genesis schedule
 * @param lengthMs positive
 */
public record EpochSchedule(long originMs, long lengthMs) {
    /** Returns the first epoch end that is later than {@code timeMs}. */
    public long getNextEndMs(long timeMs) {
        return timeMs < originMs ? originMs : timeMs + lengthMs - (timeMs - originMs) % lengthMs;
    }
}
