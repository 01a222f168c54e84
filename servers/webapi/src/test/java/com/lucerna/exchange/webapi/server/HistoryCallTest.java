package com.lucerna.exchange.webapi.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.FillEventEncoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.HistoryKind;
import com.lucerna.exchange.protocol.sbe.HistoryQueryDecoder;
import com.lucerna.exchange.protocol.sbe.HistoryRefusalReason;
import com.lucerna.exchange.protocol.sbe.HistoryRefusedEncoder;
import com.lucerna.exchange.protocol.sbe.HistoryReplyEncoder;
import com.lucerna.exchange.protocol.sbe.LedgerKind;
import com.lucerna.exchange.protocol.sbe.LedgerRowEncoder;
import com.lucerna.exchange.protocol.sbe.OrderEventEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryEncoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventEncoder;
import com.lucerna.exchange.settlement.Wallet;
import com.lucerna.exchange.webapi.call.ApiException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The calls that read an archive, whose replies the tests script. */
class HistoryCallTest {
    /** The ids of an archive's rows that match a query, its gaps, and the most rows that it puts in a page. */
    private record Selection(List<Long> rowIds, List<HistoryPage.Gap> gaps, int maxPageSize) {
        Selection(Long... rowIds) {
            this(List.of(rowIds), List.of(), Integer.MAX_VALUE);
        }
    }

    @AutoClose
    private final WebFixture fixture = new WebFixture();

    private TestConnection connection;

    @BeforeEach
    void connect() throws Exception {
        connection = fixture.connectTrader();
    }

    @Test
    void refusesOrCompletesAListWhoseFirstPageHasAGap() throws IOException {
        var incomplete = new Selection(List.of(10L, 30L, 40L), List.of(new HistoryPage.Gap(15, 25)), 2);
        var complete = new Selection(10L, 20L, 30L, 40L);
        var readCount = new AtomicInteger();
        setArchive(
                _ -> readCount.getAndIncrement() == 0 ? incomplete : complete,
                (rowId, writer) -> encodeFee(rowId, rowId, writer));

        TestConnection.Response response = sendRead("v1/income", "startTime=1");

        if (response.getCode() != ApiException.BAD_PERIOD) {
            assertThat(getBody(response).findValuesAsString("tranId"))
                    .as("rows of a list that two archives answered")
                    .containsExactly("10", "20", "30", "40");
        }
    }

    @Test
    void refusesOrAppliesThePageParameterOfIncome() throws IOException {
        setArchive(_ -> new Selection(1L, 2L, 3L, 4L), (rowId, writer) -> encodeFee(rowId, 100, writer));
        assertThat(getBody(sendRead("v1/income", "startTime=1&limit=2")).findValuesAsString("tranId"))
                .containsExactly("1", "2");

        TestConnection.Response response = sendRead("v1/income", "startTime=1&limit=2&page=2");

        if (response.status() != 400) {
            assertThat(getBody(response).findValuesAsString("tranId"))
                    .as("rows of page=2")
                    .containsExactly("3", "4");
        }
    }

    @Test
    void findsAnOrderWhoseClientOrderIdAnotherMarketHasReused() throws IOException {
        // Order 1 is in market 1, and order 2 in market 2.
        setArchive(
                query -> query.marketId() == 0 ? new Selection(1L, 2L) : new Selection((long) query.marketId()),
                HistoryCallTest::encodeFilledOrder);
        assertThat(getBody(sendRead("v1/order", "symbol=M2&origClientOrderId=entry"))
                        .findValuesAsString("orderId"))
                .containsExactly("2");

        TestConnection.Response response = sendRead("v1/order", "symbol=M1&origClientOrderId=entry");

        assertThat(response.getCode())
                .as("error code of the lookup in the first market")
                .isNotEqualTo(ApiException.NO_SUCH_ORDER);
        assertThat(getBody(response).findValuesAsString("orderId")).containsExactly("1");
    }

    @Test
    void endsTheLatestRowsAtAGapThatOnlyTheFirstPageNames() throws IOException {
        var incomplete = new Selection(List.of(10L, 20L, 40L, 50L), List.of(new HistoryPage.Gap(25, 35)), 3);
        var readCount = new AtomicInteger();
        setArchive(
                _ -> readCount.getAndIncrement() == 0 ? incomplete : new Selection(10L, 20L, 30L, 40L, 50L),
                (rowId, writer) -> encodeFee(rowId, rowId, writer));

        JsonNode rows = getBody(sendRead("v1/income", ""));
        assertThat(rows.findValuesAsString("tranId")).containsExactly("40", "50");
        assertThat(rows.findValuesAsString("completeFromTime")).containsExactly("36", "36");
    }

    @ParameterizedTest
    @CsvSource({
        "startTime=1&limit=1500&page=1, 1, 1500",
        "startTime=1&limit=1500&page=13, 18001, 19500",
        "startTime=1&limit=1500&page=14, 19501, 20000",
        "startTime=1&limit=1500&page=15, 1, 0",
        "limit=7&page=3, 19980, 19986"
    })
    void pagesThroughTheRowsOfOneMillisecond(String parameters, long firstId, long lastId) throws IOException {
        var selection = new Selection(LongStream.rangeClosed(1, 20_000).boxed().toArray(Long[]::new));
        setArchive(_ -> selection, (rowId, writer) -> encodeFee(rowId, 100, writer));

        assertThat(getBody(sendRead("v1/income", parameters)).findValuesAsString("tranId"))
                .isEqualTo(LongStream.rangeClosed(firstId, lastId)
                        .mapToObj(Long::toString)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "-1", "1002", "9223372036854775807", "two"})
    void refusesAPageNumberOutOfRange(String pageNumber) throws IOException {
        assertThat(sendRead("v1/income", "page=" + pageNumber).getCode()).isEqualTo(ApiException.BAD_PARAMETER);
    }

    @Test
    void findsAClosedOrderWhoseClientOrderIdIsOpenInAnotherMarket() throws IOException {
        fixture.shard.orders.addOrder(2, "entry", 5, 0);
        setArchive(query -> new Selection((long) query.marketId()), HistoryCallTest::encodeFilledOrder);

        assertThat(getBody(sendRead("v1/order", "symbol=M1&origClientOrderId=entry"))
                        .findValuesAsString("status"))
                .containsExactly("FILLED");
    }

    @Test
    void findsAnOrderAfterAnEmptyPage() throws IOException {
        var readCount = new AtomicInteger();
        setArchive(
                _ -> new Selection(List.of(1L), List.of(), readCount.getAndIncrement()),
                HistoryCallTest::encodeFilledOrder);

        assertThat(getBody(sendRead("v1/order", "symbol=M1&origClientOrderId=entry"))
                        .findValuesAsString("orderId"))
                .containsExactly("1");
    }

    /** Candles and tickers omit deleveraging, so a client must be able to omit it from the trades. */
    @Test
    void omitsOrMarksDeleveragingInPublicTrades() throws IOException {
        setArchive(
                _ -> new Selection(1L, 2L),
                (rowId, writer) -> writer.begin(new TradeEventEncoder())
                        .sequence(rowId)
                        .marketId(1)
                        .takerSide(Side.BUY)
                        .kind(rowId == 1 ? FillKind.TAKER : FillKind.DELEVERAGE)
                        .priceTicks(100)
                        .lots(1)
                        .timeMs(100));

        // The public session logs in at its first call, which on a slow machine takes longer than a call waits.
        TestConnection.Response response;
        do {
            response = connection.call("GET /fapi/v1/trades?symbol=M1 HTTP/1.1\r\n\r\n");
        } while (response.status() == 503);
        List<JsonNode> trades = getBody(response)
                .valueStream()
                .<JsonNode>map(trade -> ((ObjectNode) trade).without("id"))
                .toList();

        assertThat(trades)
                .filteredOn(trades.getFirst()::equals)
                .as("rows that equal the book trade")
                .hasSize(1);
        assertThat(getBody(connection.call("GET /fapi/v1/aggTrades?symbol=M1&limit=1 HTTP/1.1\r\n\r\n"))
                        .findValuesAsString("a"))
                .containsExactly("1");
    }

    /** The gateway may have missed a later order with the same client order id, but a closed order never changes. */
    @ParameterizedTest
    @CsvSource({"ARCHIVE_UNAVAILABLE, -1008", "NO_ARCHIVE, -1127"})
    void findsACachedOrderOnlyByItsOrderId(HistoryRefusalReason reason, int expectedCode) throws Exception {
        fixture.reads.handlersByTemplateId.put(
                HistoryQueryDecoder.TEMPLATE_ID,
                (_, _, writer) -> writer.begin(new HistoryRefusedEncoder()).reason(reason));
        TestConnection socket = fixture.connect().upgrade("/ws/" + WebFixture.KEY.computeListenKey(0));
        fixture.runOnShard(
                () -> fixture.shard.publishAccountEvent((writer, sequence) -> writer.begin(new OrderEventEncoder())
                        .sequence(sequence)
                        .marketId(1)
                        .orderId(1)
                        .status(OrderStatus.CANCELLED)
                        .reason(OrderReason.UNFILLED_REMAINDER)
                        .quantityLots(1)
                        .clientOrderId("entry")));
        socket.readUntil(event -> event.has("o"));

        assertThat(getBody(sendRead("v1/order", "symbol=M1&orderId=1")).findValuesAsString("status"))
                .containsExactly("EXPIRED");
        assertThat(sendRead("v1/order", "symbol=M1&origClientOrderId=entry").getCode())
                .isEqualTo(expectedCode);
    }

    @Test
    void reportsAGapForAnOrderThatAReplacedArchiveMayLack() throws IOException {
        assertThat(readOrderAfterArchiveStart(TimeUnit.MINUTES.toMillis(1))).isEqualTo(ApiException.BAD_PERIOD);
    }

    @Test
    void reportsAGapForAnOrderThatAnArchiveHasLackedForDays() throws IOException {
        assertThat(readOrderAfterArchiveStart(TimeUnit.DAYS.toMillis(2)))
                .as("code after two days")
                .isEqualTo(ApiException.BAD_PERIOD);
    }

    @ParameterizedTest
    @CsvSource({
        "v1/order, symbol=M1&origClientOrderId=entry, -2013",
        "v1/allOrders, symbol=M1, 0",
        "v1/income, endTime=26, 0",
        "v1/income, endTime=25, -1127",
        "v1/income, startTime=1, -1127"
    })
    void reportsExpiredRowsOnlyToACallThatAsksForTheirPeriod(String path, String parameters, int expectedCode)
            throws IOException {
        var gap = new HistoryPage.Gap(0, 25, /* isExpired= */ true);
        setArchive(_ -> new Selection(List.of(), List.of(gap), 1), HistoryCallTest::encodeFilledOrder);

        assertThat(sendRead(path, parameters).getCode()).isEqualTo(expectedCode);
    }

    /** Returns the error code for an order that an archive without a retention lacks. */
    private int readOrderAfterArchiveStart(long archiveAgeMs) throws IOException {
        var gap = new HistoryPage.Gap(0, fixture.nowMs - archiveAgeMs);
        setArchive(_ -> new Selection(List.of(), List.of(gap), 1), HistoryCallTest::encodeFilledOrder);
        return sendRead("v1/order", "symbol=M1&origClientOrderId=entry").getCode();
    }

    @ParameterizedTest
    @CsvSource({
        "deposit/hisrec, startTime=1, -1127",
        "deposit/hisrec, startTime=1&limit=1, 0",
        "deposit/hisrec, limit=5, 0",
        "withdraw/history, startTime=1, -1127",
        "withdraw/history, endTime=12, -1127"
    })
    void refusesACapitalHistoryThatAGapCutsShort(String path, String parameters, int expectedCode) throws IOException {
        setArchive(
                _ -> new Selection(List.of(10L, 30L), List.of(new HistoryPage.Gap(15, 25)), Integer.MAX_VALUE),
                (rowId, writer) -> encodeFee(1, rowId, writer));

        String request = fixture.signRequest("GET", "v1/capital/" + path, parameters);

        assertThat(connection.call(request.replace("/fapi/", "/sapi/")).getCode())
                .isEqualTo(expectedCode);
    }

    @Test
    void namesAnotherCallForTheWithdrawalsBeforeAGap() throws IOException {
        setArchive(
                _ -> new Selection(List.of(10L, 30L), List.of(new HistoryPage.Gap(15, 25)), Integer.MAX_VALUE),
                (rowId, writer) -> encodeFee(0, rowId, writer));

        String request = fixture.signRequest("GET", "v1/capital/withdraw/history", "endTime=12");

        assertThat(connection.call(request.replace("/fapi/", "/sapi/")).body().toString())
                .contains("use income");
    }

    @ParameterizedTest
    @ValueSource(strings = {"v1/allOrders", "v1/allAlgoOrders"})
    void explainsWhyALaterGapConcernsAListOfOrders(String path) throws IOException {
        setArchive(
                _ -> new Selection(List.of(), List.of(new HistoryPage.Gap(15, 25)), 1),
                HistoryCallTest::encodeFilledOrder);

        assertThat(sendRead(path, "symbol=M1&startTime=1&endTime=12").body().toString())
                .contains("use userTrades");
    }

    /** A retention is a gap from time 0. The withdrawals after it have the times 30 and 40. */
    @ParameterizedTest
    @CsvSource({
        "endTime=50, 0, 2",
        "endTime=35, 0, 1",
        "endTime=50&limit=1, 0, 1",
        "startTime=1&endTime=35&limit=1, 0, 1",
        "startTime=1&endTime=35&limit=2, -1127, 0",
        "startTime=1&status=4&limit=1, -1127, 0",
        "endTime=28, -1127, 0"
    })
    void listsTheWithdrawalsSinceTheRetention(String parameters, int expectedCode, int expectedRowCount)
            throws IOException {
        fixture.registryResultsByMethod.put("getWallet", new Wallet(0, 0, 0));
        fixture.registryResultsByMethod.put("findWithdrawalProof", Optional.empty());
        setArchive(
                _ -> new Selection(List.of(30L, 40L), List.of(new HistoryPage.Gap(0, 25)), Integer.MAX_VALUE),
                (rowId, writer) -> encodeFee(0, rowId, writer));

        String request = fixture.signRequest("GET", "v1/capital/withdraw/history", parameters);
        TestConnection.Response response = connection.call(request.replace("/fapi/", "/sapi/"));

        assertThat(response.getCode()).isEqualTo(expectedCode);
        assertThat(response.body().findValuesAsString("applyTime")).hasSize(expectedRowCount);
    }

    @Test
    void listsALiquidationAmongTheOrders() throws IOException {
        setArchive(
                query -> query.kind() == HistoryKind.FILLS ? new Selection(1L) : new Selection(),
                (rowId, writer) -> writer.begin(new FillEventEncoder())
                        .sequence(rowId)
                        .tradeId(rowId)
                        .marketId(1)
                        .side(Side.SELL)
                        .kind(FillKind.LIQUIDATION)
                        .priceTicks(93)
                        .lots(10)
                        .timeMs(100));
        assertThat(getBody(sendRead("v1/userTrades", "symbol=M1")).findValuesAsString("qty"))
                .containsExactly("10");

        assertThat(getBody(sendRead("v1/allOrders", "symbol=M1")).findValuesAsString("executedQty"))
                .as("filled quantities of the orders")
                .containsExactly("10");
    }

    /** Each row's id is its time. The forced order of time t has the id -2 * (4,096 t + 1). */
    @ParameterizedTest
    @CsvSource({
        "limit=9, 10 20 30 40 50 60",
        "limit=3, 40 50 60",
        "limit=2&page=2, 30 40",
        "startTime=15&limit=3, 20 30 40",
        "startTime=1&limit=2&page=3, 50 60",
        "orderId=11, 20 30 40 50 60",
        "orderId=40, 40 50 60",
        "orderId=40&limit=1, 40",
        "orderId=51, 60",
        "orderId=-163842, 20 30 40 50 60",
        "orderId=-163841, 30 40 50 60",
        "orderId=-491521, ''"
    })
    void mergesForcedOrdersIntoEveryPage(String parameters, String expectedTimes) throws IOException {
        setArchiveWithLiquidations();

        assertThat(String.join(
                        " ", getBody(sendRead("v1/allOrders", parameters)).findValuesAsString("time")))
                .isEqualTo(expectedTimes);
    }

    @Test
    void findsAForcedOrderAndItsFillByItsId() throws IOException {
        setArchiveWithLiquidations();
        JsonNode order =
                getBody(sendRead("v1/allOrders", "startTime=20&limit=1")).get(0);
        long orderId = order.get("orderId").asLong();

        assertThat(getBody(sendRead("v1/order", "symbol=M1&orderId=" + orderId)))
                .isEqualTo(order);
        assertThat(sendRead("v1/order", "symbol=M2&orderId=" + orderId).getCode())
                .isEqualTo(ApiException.NO_SUCH_ORDER);
        assertThat(getBody(sendRead("v1/userTrades", "orderId=" + orderId)).findValuesAsString("orderId"))
                .containsExactly(Long.toString(orderId));
    }

    @Test
    @ExpectedFailure(bug = "r6-web2-04-order-list-starts-before-its-first-id", message = "first row from orderId=11")
    void startsAtAnOrderWhoseIdFollowsThePreviousOrdersId() throws IOException {
        setArchiveWithLiquidations(rowId -> rowId == 40 ? 11 : rowId);

        assertThat(getBody(sendRead("v1/allOrders", "orderId=11&limit=1")).findValuesAsString("orderId"))
                .as("first row from orderId=11")
                .containsExactly("11");
    }

    /** The orders 10, 40 and 50, and the liquidations 20, 30 and 60. */
    private void setArchiveWithLiquidations() {
        setArchiveWithLiquidations(LongUnaryOperator.identity());
    }

    /** {@code orderIdMapper} returns the id of the order that was created at a time. */
    private void setArchiveWithLiquidations(LongUnaryOperator orderIdMapper) {
        List<Long> tradeIds = List.of(20L, 30L, 60L);
        setArchive(
                query -> new Selection((query.kind() == HistoryKind.FILLS ? tradeIds : List.of(10L, 40L, 50L))
                        .stream()
                                .filter(id -> orderIdMapper.applyAsLong(id) >= query.fromId()
                                        && id >= query.fromTimeMs()
                                        && id <= query.toTimeMs())
                                .toArray(Long[]::new)),
                (rowId, writer) -> tradeIds.contains(rowId)
                        ? writer.begin(new FillEventEncoder())
                                .sequence(rowId)
                                .tradeId(rowId)
                                .marketId(1)
                                .kind(FillKind.LIQUIDATION)
                                .priceTicks(5)
                                .lots(1)
                                .timeMs(rowId)
                        : encodeFilledOrder(1, orderIdMapper.applyAsLong(rowId), rowId, writer));
    }

    /** Three rows share each millisecond, so a page of 1,000 would end within one. */
    @Test
    void endsALongListOfTheLatestRowsAtAWholeMillisecond() throws IOException {
        setArchive(
                query -> new Selection(LongStream.rangeClosed(3, 2_501)
                        .filter(rowId -> rowId / 3 <= query.toTimeMs())
                        .boxed()
                        .toArray(Long[]::new)),
                (rowId, writer) -> encodeFee(rowId, rowId / 3, writer));
        List<String> rowIds = new ArrayList<>();
        JsonNode page = getBody(sendRead("v1/income", "limit=1000"));
        assertThat(page.at("/0/completeFromTime")).isEqualTo(page.at("/0/time"));
        while (!page.isEmpty()) {
            assertThat(page.size()).isLessThanOrEqualTo(1_000);
            rowIds.addAll(page.findValuesAsString("tranId"));
            page = getBody(sendRead(
                    "v1/income", "limit=1000&endTime=" + (page.at("/0/time").asLong() - 1)));
        }

        assertThat(rowIds).hasSize(2_499).doesNotHaveDuplicates();
    }

    /** CCXT's {@code paginate} option continues one millisecond before the oldest row of a page. */
    @Test
    @ExpectedFailure(bug = "r6-k26-ccxt-differences", message = "rows of all pages")
    void losesNoRowOfAMillisecondBetweenTwoPages() throws IOException {
        // Rows 2 and 3 have the same time.
        setArchive(
                query -> new Selection(LongStream.rangeClosed(1, 4)
                        .filter(rowId -> 100 + rowId / 2 <= query.toTimeMs())
                        .boxed()
                        .toArray(Long[]::new)),
                (rowId, writer) -> encodeFee(rowId, 100 + rowId / 2, writer));

        List<String> rowIds = new ArrayList<>();
        JsonNode page = getBody(sendRead("v1/income", "limit=2"));
        while (!page.isEmpty()) {
            rowIds.addAll(page.findValuesAsString("tranId"));
            page = getBody(sendRead(
                    "v1/income", "limit=2&endTime=" + (page.at("/0/time").asLong() - 1)));
        }

        assertThat(rowIds).as("rows of all pages").containsExactlyInAnyOrder("1", "2", "3", "4");
    }

    /** Answers each history query with one page of its selection. The cursor is the id of the next row. */
    private void setArchive(
            Function<HistoryQueryDecoder, Selection> selector,
            BiFunction<Long, MessageWriter, MessageEncoderFlyweight> rowEncoder) {
        fixture.reads.handlersByTemplateId.put(HistoryQueryDecoder.TEMPLATE_ID, (buffer, offset, writer) -> {
            HistoryQueryDecoder query = Messages.wrapDecoder(new HistoryQueryDecoder(), buffer, offset);
            Selection selection = selector.apply(query);
            NavigableSet<Long> rowIds = new TreeSet<>(selection.rowIds());
            rowIds = query.isDescending() == Flag.YES ? rowIds.descendingSet() : rowIds;
            rowIds = query.cursorMajor() == 0 ? rowIds : rowIds.tailSet(query.cursorMajor(), true);
            var rows = new MessageListWriter();
            while (!rowIds.isEmpty() && rows.getMessageCount() < Math.min(query.maxCount(), selection.maxPageSize())) {
                var rowWriter = new MessageWriter();
                int length = MessageWriter.getMessageLength(rowEncoder.apply(rowIds.removeFirst(), rowWriter));
                rows.append(rowWriter.getBuffer(), 0, length);
            }
            HistoryReplyEncoder reply =
                    writer.begin(new HistoryReplyEncoder()).cursorMajor(rowIds.isEmpty() ? 0 : rowIds.first());
            HistoryReplyEncoder.GapsEncoder gaps =
                    reply.gapsCount(selection.gaps().size());
            selection
                    .gaps()
                    .forEach(gap -> gaps.next()
                            .fromTimeMs(gap.fromTimeMs())
                            .toTimeMs(gap.toTimeMs())
                            .isExpired(gap.isExpired() ? Flag.YES : Flag.NO));
            return reply.putRows(rows.getBuffer(), 0, rows.getLength());
        });
    }

    private static MessageEncoderFlyweight encodeFee(long sequence, long timeMs, MessageWriter writer) {
        return writer.begin(new LedgerRowEncoder())
                .sequence(sequence)
                .marketId(1)
                .kind(LedgerKind.FEE)
                .amount(-1)
                .timeMs(timeMs);
    }

    private static MessageEncoderFlyweight encodeFilledOrder(long orderId, MessageWriter writer) {
        return encodeFilledOrder(Math.toIntExact(orderId), orderId, 0, writer);
    }

    private static MessageEncoderFlyweight encodeFilledOrder(
            int marketId, long orderId, long timeMs, MessageWriter writer) {
        var orders = new ScriptedOrders();
        ScriptedOrders.Order order = orders.addOrder(marketId, "entry", 5, 0);
        order.createTimeMs = timeMs;
        order.orderId = orderId;
        order.status = OrderStatus.FILLED;
        var queryWriter = new MessageWriter();
        queryWriter.begin(new OrdersQueryEncoder());
        return orders.answerQuery(queryWriter.getBuffer(), 0, writer);
    }

    private TestConnection.Response sendRead(String path, String parameters) throws IOException {
        return connection.call(fixture.signRequest("GET", path, parameters));
    }

    private static JsonNode getBody(TestConnection.Response response) {
        assertThat(response.status()).as("%s", response.body()).isEqualTo(200);
        return response.body();
    }
}
