package com.lucerna.exchange.webapi.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.webapi.market.CandleInterval;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CandleEndpointsTest {
    private static final long MINUTE_MS = 60_000;

    /** Minutes 2 and 5 have a trade. Each expected item is the minute, the close and the number of trades. */
    @ParameterizedTest
    @CsvSource({
        "0, 6, 10, 2:20:1 3:20:0 4:20:0 5:50:1 6:50:0",
        "4, 9, 2, 4:20:0 5:50:1",
        "1000000, 1000000, 10, 1000000:50:0",
        "0, 1, 10, ''"
    })
    void repeatsTheCloseInPeriodsWithoutATrade(long firstMinute, long lastMinute, int limit, String expected) {
        List<Candle> known =
                List.of(Candle.ofTrade(1, 2 * MINUTE_MS, 20, 1, true), Candle.ofTrade(2, 5 * MINUTE_MS, 50, 1, true));

        List<String> actual = CandleEndpoints.fillPeriods(
                        known, firstMinute * MINUTE_MS, lastMinute * MINUTE_MS, CandleInterval.parse("1m"), limit)
                .stream()
                .map(candle -> candle.startTimeMs() / MINUTE_MS + ":" + candle.closeTicks() + ":" + candle.tradeCount())
                .toList();

        assertThat(String.join(" ", actual)).isEqualTo(expected);
    }
}
