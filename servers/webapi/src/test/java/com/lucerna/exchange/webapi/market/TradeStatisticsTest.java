package com.lucerna.exchange.webapi.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Candle;
import org.junit.jupiter.api.Test;

class TradeStatisticsTest {
    @Test
    void countsEachTradeOnceWhetherTheFeedOrACandleBringsIt() {
        var statistics = new TradeStatistics();
        statistics.addTrade(7, 130_000, 100, 1);
        statistics.replaceMinute(new Candle(60_000, 90, 95, 80, 95, 10, 900, 0, 0, 2, 0, 0));
        statistics.replaceMinute(new Candle(120_000, 99, 101, 99, 101, 7, 700, 0, 0, 3, 0, 0));
        statistics.addTrade(8, 179_999, 101, 2);
        statistics.addTrade(9, 180_000, 102, 100);
        statistics.addTrade(9, 180_000, 102, 100);
        assertThat(statistics.sumBuckets(180_000, 102).lots).isEqualTo(117);
    }

    @Test
    void readWithAWrongClockLosesNoTrade() {
        var statistics = new TradeStatistics();
        statistics.addTrade(1, 60_000, 100, 5);

        assertThat(statistics.sumBuckets(2 * 86_400_000L, 100).lots).isZero();
        assertThat(statistics.sumBuckets(120_000, 100).lots).isEqualTo(5);
    }
}
