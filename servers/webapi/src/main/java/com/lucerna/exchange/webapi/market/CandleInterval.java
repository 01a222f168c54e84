package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The length of a candle, under Binance's name for it. */
public record CandleInterval(String name, int minutes) {
    private static final List<String> NAMES = List.of("1m 3m 5m 15m 30m 1h 2h 4h 6h 8h 12h 1d 3d 1w".split(" ", -1));
    private static final Map<Character, Integer> MINUTES_BY_UNIT = Map.of('m', 1, 'h', 60, 'd', 1440, 'w', 10_080);

    public static CandleInterval parse(String name) {
        if (!NAMES.contains(name)) {
            throw new ApiException(ApiException.BAD_PARAMETER, "interval=" + name + " is not one of " + NAMES);
        }
        int unitIndex = name.length() - 1;
        return new CandleInterval(
                name,
                Integer.parseInt(name, 0, unitIndex, 10)
                        * Objects.requireNonNull(MINUTES_BY_UNIT.get(name.charAt(unitIndex))));
    }

    public long getLengthMs() {
        return TimeUnit.MINUTES.toMillis(minutes);
    }

    /** Returns the start of the period that contains {@code timeMs}. */
    public long computeStartMs(long timeMs) {
        return Candle.computeStartTimeMs(timeMs, minutes);
    }
}
