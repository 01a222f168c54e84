package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.sbe.CandleRowEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import java.io.IOException;
import java.util.List;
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
    @ExpectedFailure(bug = "fourth-clients-05", message = "the volume, or -1 for a refusal")
    void servesNoPartialVolumeWhileTheArchiveDoesNotAnswer() throws IOException {
        fixture.runOnShard(() -> fixture.reads.deferReads(HistoryQueryDecoder.TEMPLATE_ID));
        startBackfill(List.of());

        assertThat(connection
                        .call("GET /fapi/v1/ticker/24hr?symbol=M1 HTTP/1.1\r\n\r\n")
                        .body()
                        .path("volume")
                        .asInt(-1))
                .as("the volume, or -1 for a refusal")
                .isIn(-1, 113);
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
        fixture.reads.handlersByTemplateId.put(
                ExchangeQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new ExchangeReplyEncoder()).timeMs(fixture.nowMs));
        fixture.reads.handlersByTemplateId.put(HistoryQueryDecoder.TEMPLATE_ID, (_, _, writer) -> {
            var rows = new MessageListWriter();
            appendCandle(rows, hourAgoMs, 100);
            appendCandle(rows, minuteAgoMs, 10);
            HistoryReplyEncoder reply = writer.begin(new HistoryReplyEncoder());
            HistoryReplyEncoder.GapsEncoder gapRows = reply.gapsCount(gaps.size());
            gaps.forEach(gap -> gapRows.next().fromTimeMs(gap.fromTimeMs()).toTimeMs(gap.toTimeMs()));
            return reply.putRows(rows.getBuffer(), 0, rows.getLength());
        });
        fixture.runOnShard(() -> fixture.shard.reportGap(FeedKind.FILLS));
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

    /** Returns the first ticker with at least {@code minVolume}. */
    private JsonNode waitForVolume(int minVolume) throws IOException {
        while (true) {
            JsonNode ticker = connection
                    .call("GET /fapi/v1/ticker/24hr?symbol=M1 HTTP/1.1\r\n\r\n")
                    .body();
            if (ticker.path("volume").asInt(-1) >= minVolume) {
                return ticker;
            }
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
        }
    }
}
