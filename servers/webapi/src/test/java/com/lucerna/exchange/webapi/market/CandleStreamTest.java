package com.lucerna.exchange.webapi.market;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Candle;
import com.lucerna.exchange.webapi.stream.RingReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class CandleStreamTest {
    private static final long MINUTE_MS = 60_000;
    private static final int TRADE_COUNT = 60;

    private final Market market = MarginBracketsTest.createMarket(List.of());

    static LongStream listSeeds() {
        return LongStream.range(0, 200);
    }

    /** The feed may be behind or ahead of the archive's answer, and delivers each trade twice. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void endsEachPeriodOnceWithAllOfItsTrades(long seed) {
        var random = new Random(seed);
        List<Candle> trades = new ArrayList<>();
        for (long timeMs = 0; trades.size() < TRADE_COUNT; ) {
            timeMs += random.nextInt(10) == 0 ? random.nextLong(3 * MINUTE_MS) : random.nextLong(5) * 5_000;
            trades.add(Candle.ofTrade(
                    trades.size() + 1L, timeMs, 1 + random.nextInt(99), 1 + random.nextInt(9), random.nextBoolean()));
        }
        int archivedCount = 1 + random.nextInt(TRADE_COUNT / 2);
        int countAtRequest = random.nextInt(archivedCount + 1);
        int countAtAnswer = countAtRequest + random.nextInt(TRADE_COUNT / 2);
        var stream = new CandleStream(market, CandleInterval.parse("1m"), RingReader.createRings(), () -> 0);
        var reader = new RingReader();
        var _ = stream.broadcast.addSubscriber(reader);
        var stored = sumByMinute(trades.subList(0, archivedCount)).lastEntry();

        for (int index = 0; index < TRADE_COUNT; index++) {
            if (index == countAtRequest) {
                stream.beginLoad();
            }
            if (index == countAtAnswer) {
                stream.finishLoad(Optional.of(stored.getValue()), stored.getKey());
            }
            stream.advanceTo(trades.get(index).startTimeMs());
            stream.addTrade(trades.get(index));
            stream.addTrade(trades.get(index));
        }
        NavigableMap<Long, Candle> minutes = sumByMinute(trades);
        stream.advanceTo(minutes.lastKey() + 2 * MINUTE_MS);

        List<String> expected = new ArrayList<>();
        for (long startMs = stored.getKey(); startMs <= minutes.lastKey() + MINUTE_MS; startMs += MINUTE_MS) {
            Candle candle = minutes.getOrDefault(
                    startMs,
                    Candle.ofSample(
                            startMs, minutes.floorEntry(startMs).getValue().closeTicks()));
            expected.add(String.join(
                    " ",
                    Long.toString(startMs),
                    market.formatPrice(candle.openTicks()),
                    market.formatPrice(candle.lowTicks()),
                    market.formatPrice(candle.closeTicks()),
                    market.formatQuantity(candle.takerBuyLots()),
                    Long.toString(candle.tradeCount())));
        }
        assertThat(reader.readEvents().stream()
                        .map(event -> event.path("k"))
                        .filter(candle -> candle.path("x").asBoolean())
                        .map(candle -> String.join(
                                " ",
                                List.of("t", "o", "l", "c", "V", "n").stream()
                                        .map(name -> candle.path(name).asString())
                                        .toList())))
                .isEqualTo(expected);
    }

    private static NavigableMap<Long, Candle> sumByMinute(List<Candle> trades) {
        var minutes = new TreeMap<Long, Candle>();
        trades.forEach(trade -> minutes.merge(trade.startTimeMs() / MINUTE_MS * MINUTE_MS, trade, Candle::mergeCandle));
        return minutes;
    }
}
