package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CandleRowEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryRefusalReason;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** The 24-hour ticker after a gap in the feed of fills. The archive has 100 lots an hour ago, and 10 lots a minute ago. */
@Timeout(60)
class TickerTest {
    private static final long MINUTE_MS = 60_000;

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private final long hourAgoMs = fixture.nowMs - 60 * MINUTE_MS;
    private final long minuteAgoMs = fixture.nowMs - MINUTE_MS;
    private final HistoryPage.Gap archiveGap = new HistoryPage.Gap(hourAgoMs + MINUTE_MS, hourAgoMs + 30 * MINUTE_MS);
    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connect();
        waitForVolume(0);
    }

    @Test
    void servesNoPartialVolumeWhileTheArchiveDoesNotAnswer() throws IOException {
        fixture.runOnShard(() -> fixture.reads.deferReads(HistoryQueryDecoder.TEMPLATE_ID));
        startBackfill(List.of());

        assertThat(readTicker().body().path("volume").asInt(-1))
                .as("the volume, or -1 for a refusal")
                .isIn(-1, 113);
    }

    @Test
    void refusesTheTickerUntilARefusedBackfillHasBeenRepeated() throws IOException {
        CompletableFuture<Boolean> refusal = refuseHistory(HistoryRefusalReason.ARCHIVE_UNAVAILABLE);
        reportGap(fixture.nowMs);
        refusal.join();
        assertThat(readTicker().body().path("code").asInt(0)).isEqualTo(-1008);

        serveCandles(List.of());
        assertThat(waitForVolume(0).get("volume").asInt()).isEqualTo(110);
    }

    @Test
    void refusesTheTickerUntilTheEndOfAMinuteWithMissedTrades() throws IOException {
        serveCandles(List.of());
        reportGap(fixture.nowMs - 1);
        // The second attempt starts after the first has read every candle.
        setLogTime(fixture.nowMs - 1).join();
        assertThat(readTicker().status()).isEqualTo(503);

        setLogTime(fixture.nowMs).join();
        assertThat(waitForVolume(0).get("volume").asInt()).isEqualTo(110);
    }

    @Test
    void servesTheTradesOfTheFeedIfTheExchangeHasNoArchive() throws IOException {
        var _ = refuseHistory(HistoryRefusalReason.NO_ARCHIVE);
        reportGap(fixture.nowMs);
        publishFill(1, fixture.nowMs, 3);

        JsonNode ticker = waitForVolume(3);
        assertThat(ticker.get("volume").asInt()).isEqualTo(3);
        assertThat(ticker.has("isPartial")).isTrue();
    }

    @Test
    void coversTheWholeDayOnceTheExchangeHasAnArchive() throws IOException {
        var _ = refuseHistory(HistoryRefusalReason.NO_ARCHIVE);
        reportGap(fixture.nowMs);
        publishFill(1, fixture.nowMs, 3);
        assertThat(waitForVolume(3).has("isPartial")).isTrue();

        serveCandles(List.of());
        reportGap(fixture.nowMs + MINUTE_MS);

        assertThat(waitForVolume(110).has("isPartial")).isFalse();
    }

    @Test
    void startsAfterEachGapOfTheFeedIfTheExchangeHasNoArchive() throws IOException {
        var _ = refuseHistory(HistoryRefusalReason.NO_ARCHIVE);
        publishFill(1, hourAgoMs, 1);
        reportGap(fixture.nowMs);
        // The gap may include earlier trades of this fill's minute.
        publishFill(2, hourAgoMs + MINUTE_MS, 2);
        publishFill(3, hourAgoMs + 2 * MINUTE_MS, 4);
        assertThat(waitForVolume(4).get("volume").asInt()).isEqualTo(4);

        fixture.runOnShard(() -> fixture.shard.reportGap(FeedKind.FILLS));
        publishFill(4, minuteAgoMs - 1, 8);
        publishFill(5, minuteAgoMs, 16);
        JsonNode ticker = waitForVolume(16);
        assertThat(ticker.get("volume").asInt()).isEqualTo(16);
        assertThat(ticker.get("openTime").asLong()).isEqualTo(minuteAgoMs);
    }

    @Test
    void repeatsTheBackfillAfterAGapBetweenTwoAttempts() throws Exception {
        var pendingMarkets = new CountDownLatch(2);
        serveCandles(List.of(), pendingMarkets::countDown);
        // The last candle is not final at this log time, so the next attempt is due in 60 s.
        reportGap(minuteAgoMs);
        pendingMarkets.await();

        reportGap(fixture.nowMs);
        assertThat(waitForVolume(0).get("volume").asInt()).isEqualTo(110);
    }

    @Test
    void repeatsTheBackfillAfterAGapDuringAnAttempt() throws Exception {
        var firstRead = new CompletableFuture<Boolean>();
        serveCandles(List.of(), () -> {
            if (firstRead.complete(true)) {
                fixture.reads.deferReads(HistoryQueryDecoder.TEMPLATE_ID);
            }
        });
        reportGap(minuteAgoMs);
        firstRead.get();

        CompletableFuture<Boolean> secondAttempt = setLogTime(fixture.nowMs);
        fixture.runOnShard(() -> fixture.shard.reportGap(FeedKind.FILLS));
        fixture.runOnShard(fixture.reads::resumeReads);
        secondAttempt.join();
        assertThat(waitForVolume(0).get("volume").asInt()).isEqualTo(110);
    }

    @Test
    void servesNoPartialVolumeWhileTheFeedReplaysFills() throws IOException {
        serveCandles(List.of());
        CompletableFuture<Boolean> positionRead = setHandler(
                ExchangeQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new ExchangeReplyEncoder()).position(2));
        fixture.runOnShard(() -> fixture.shard.closeLink(FeedKind.FILLS));
        positionRead.join();
        // The feed has started without a gap, and has replayed the first of the two trades.
        publishFill(1, hourAgoMs, 100);

        // Several reads, because a timeout on a slow machine is a refusal too.
        for (int i = 0; i < 10; i++) {
            assertThat(readTicker().body().path("volume").asInt(-1))
                    .as("the volume during a replay, or -1 for a refusal")
                    .isIn(-1, 110);
        }

        publishFill(2, minuteAgoMs, 10);
        fixture.runOnShard(() -> fixture.shard.reportFillsProgress(2));

        assertThat(waitForVolume(0).get("volume").asInt()).isEqualTo(110);
    }

    @Test
    void leavesOutTheLastQuantityUntilTheFeedHasBroughtATrade() throws IOException {
        publishFill(1, hourAgoMs - MINUTE_MS, 3);
        assertThat(waitForVolume(3).path("lastQty").asInt()).isEqualTo(3);

        startBackfill(List.of());
        assertThat(waitForVolume(113).has("lastQty")).isFalse();

        publishFill(9, fixture.nowMs, 2);
        assertThat(waitForVolume(115).path("lastQty").asInt()).isEqualTo(2);
    }

    @Test
    void startsAfterAPeriodThatBothTheFeedAndTheArchiveLack() throws IOException {
        startBackfill(List.of(archiveGap));

        JsonNode ticker = waitForVolume(10);
        assertThat(ticker.get("volume").asInt()).isEqualTo(10);
        assertThat(ticker.get("openTime").asLong()).isEqualTo(minuteAgoMs);
    }

    @Test
    void ignoresAGapOfTheArchiveThatTheFeedHasCovered() throws IOException {
        publishFill(1, archiveGap.toTimeMs() + MINUTE_MS, 3);
        startBackfill(List.of(archiveGap));

        assertThat(waitForVolume(13).get("volume").asInt()).isEqualTo(113);
    }

    @Test
    void coversTheWholeDayOnceTheArchiveHasFilledItsGap() throws Exception {
        startBackfill(List.of(archiveGap));
        waitForVolume(10);

        startBackfill(List.of());

        assertThat(waitForVolume(10).get("volume").asInt())
                .as("volume once the archive is complete")
                .isEqualTo(110);
    }

    @Test
    void marksAPartialDayUntilItHasReadTheFilledGap() throws IOException {
        startBackfill(List.of(archiveGap));
        assertThat(waitForVolume(10).has("isPartial")).isTrue();

        serveCandles(List.of());

        assertThat(waitForVolume(110).has("isPartial")).isFalse();
    }

    private void publishFill(long tradeId, long timeMs, long lots) {
        fixture.runOnShard(() -> fixture.shard.publishEvent(
                FeedKind.FILLS,
                (writer, _) -> writer.begin(new FillEventEncoder())
                        .marketId(1)
                        .kind(FillKind.TAKER)
                        .tradeId(tradeId)
                        .timeMs(timeMs)
                        .priceTicks(5)
                        .lots(lots)));
    }

    private void startBackfill(List<HistoryPage.Gap> gaps) {
        serveCandles(gaps);
        reportGap(fixture.nowMs);
    }

    /** Returns once the backfill has started. */
    private void reportGap(long logTimeMs) {
        CompletableFuture<Boolean> firstRead = setLogTime(logTimeMs);
        fixture.runOnShard(() -> fixture.shard.reportGap(FeedKind.FILLS));
        firstRead.join();
    }

    private CompletableFuture<Boolean> setLogTime(long timeMs) {
        return setHandler(
                ExchangeQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new ExchangeReplyEncoder()).timeMs(timeMs));
    }

    private CompletableFuture<Boolean> refuseHistory(HistoryRefusalReason reason) {
        return setHandler(
                HistoryQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new HistoryRefusedEncoder()).reason(reason));
    }

    /** Returns a future that completes at the first call of {@code handler}. */
    private CompletableFuture<Boolean> setHandler(short templateId, ScriptedReads.QueryHandler handler) {
        var firstCall = new CompletableFuture<Boolean>();
        fixture.reads.handlersByTemplateId.put(templateId, (query, offset, writer) -> {
            firstCall.complete(true);
            return handler.encodeReply(query, offset, writer);
        });
        return firstCall.orTimeout(50, TimeUnit.SECONDS);
    }

    private void serveCandles(List<HistoryPage.Gap> gaps) {
        serveCandles(gaps, () -> {});
    }

    /** Runs {@code readListener} on the shard's thread before each reply. */
    private void serveCandles(List<HistoryPage.Gap> gaps, Runnable readListener) {
        fixture.reads.handlersByTemplateId.put(HistoryQueryDecoder.TEMPLATE_ID, (_, _, writer) -> {
            readListener.run();
            var rows = new MessageListWriter();
            appendCandle(rows, hourAgoMs, 100);
            appendCandle(rows, minuteAgoMs, 10);
            HistoryReplyEncoder reply = writer.begin(new HistoryReplyEncoder());
            HistoryReplyEncoder.GapsEncoder gapRows = reply.gapsCount(gaps.size());
            gaps.forEach(gap -> gapRows.next().fromTimeMs(gap.fromTimeMs()).toTimeMs(gap.toTimeMs()));
            return reply.putRows(rows.getBuffer(), 0, rows.getLength());
        });
    }

    private static void appendCandle(MessageListWriter rows, long startTimeMs, long lots) {
        var writer = new MessageWriter();
        int length = MessageWriter.getMessageLength(writer.begin(new CandleRowEncoder())
                .startTimeMs(startTimeMs)
                .openTicks(5)
                .highTicks(5)
                .lowTicks(5)
                .lots(lots)
                .tickLots(5 * lots)
                .tradeCount(1));
        rows.append(writer.getBuffer(), 0, length);
    }

    private TestConnection.Response readTicker() throws IOException {
        return connection.call("GET /fapi/v1/ticker/24hr?symbol=M1 HTTP/1.1\r\n\r\n");
    }

    /** Returns the first ticker with at least {@code minVolume}. */
    private JsonNode waitForVolume(int minVolume) throws IOException {
        while (true) {
            JsonNode ticker = readTicker().body();
            if (ticker.path("volume").asInt(-1) >= minVolume) {
                return ticker;
            }
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
        }
    }
}
