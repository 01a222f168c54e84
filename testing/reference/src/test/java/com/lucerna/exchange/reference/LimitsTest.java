package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.BookReplyDecoder;
import com.lucerna.exchange.protocol.sbe.FillEventDecoder;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.IgnoreReason;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrdersReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsIgnoredOutputDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits and the slice sizes that bound the work of a batch. */
final class LimitsTest extends ScenarioSupport {
    private static final int FIRST_BULK_ACCOUNT_ID = 10;

    @Override
    int getRestoreIntervalBatches() {
        return 3;
    }

    @Test
    void orderStopsAfter512Steps() {
        createAmpleTraders(A, B);
        sendCommands(A, 600, _ -> createOrder(Side.SELL, 1, 100).encodeCommand());

        assertThat(placeOrder(B, Side.BUY, 513, 100, order -> order.timeInForce = TimeInForce.FOK)
                        .code())
                .isEqualTo(ResultCode.FILL_OR_KILL_UNFILLED);
        assertThat(placeOrder(B, Side.BUY, 600, 100).filledLots()).isEqualTo(512);
        assertThat(takeCancelReasons()).containsExactly(OrderReason.MATCH_LIMIT);
        assertThat(describeBook()).isEqualTo("| 88@100");
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @CsvSource({"3, | 7@106", "4, 1@105 | 7@106"})
    void voidedOrdersLeaveInSlicesAndCannotTrade(int rulesVersion, String expectedBook) {
        executor.setRulesVersion(rulesVersion);
        createAmpleTraders(A, B);
        sendCommands(
                A, 1700, index -> createOrder(Side.SELL, 1, 100 + index % 3).encodeCommand());
        driver.takeOutputs();

        assertThat(driver.sendCommand(A, Commands.encodeMassCancel(0, SideFilter.BOTH))
                        .value())
                .isEqualTo(1700);
        assertThat(takeCancelReasons()).hasSize(16);
        assertThat(driver.queryAccount(A).initialMargin()).isZero();
        assertThat(placeOrder(B, Side.BUY, 1, 105).filledLots()).isZero();
        assertThat(placeOrder(A, Side.SELL, 7, 106).code()).isEqualTo(ResultCode.OK);
        driver.drainPendingWork();
        assertThat(describeBook()).isEqualTo(expectedBook);
    }

    @Test
    void triggersAndExpiriesAdvanceInSlices() {
        createAmpleTraders(A, B);
        IntFunction<EncodedMessage> encodeStop = index -> {
            OrderRequest order = createOrder(Side.BUY, 1, 80 + index % 5);
            order.timeInForce = TimeInForce.GTD;
            order.expireTimeMs = driver.getTimeMs() + 1000 + index % 7;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(96 + index % 3);
            order.clientOrderId = "c" + index;
            return order.encodeCommand();
        };
        sendCommands(A, 600, encodeStop);
        sendCommands(B, 600, encodeStop);
        reportPrice(1, 95);
        assertThat(driver.queryMarket(1).restingOrderCount()).isEqualTo(512 / 16);
        assertThat(driver.drainPendingWork()).isEqualTo(37);

        driver.advanceTime(2000);
        assertThat(driver.queryMarket(1).restingOrderCount()).isEqualTo(1200 - 16);
        assertThat(driver.drainPendingWork()).isEqualTo(1200 / 16 - 1);

        IntStream.range(0, 10).forEach(_ -> driver.advanceTime(1_000));
        long knownCount = IntStream.range(0, 1200)
                .filter(index -> executor.answerQuery(index < 600 ? A : B, Queries.encodeOrder(0, "c" + index % 600))
                                .decodeAs(OrdersReplyDecoder.class)
                                .orders()
                                .count()
                        == 1)
                .count();
        assertThat(knownCount).isEqualTo(1200 - 1024);
    }

    @Test
    void positionHoldsAtMost32RestingReduceOnlyOrders() {
        createAmpleTraders(A, B);
        executeTrade(A, B, 100, 100);
        List<ResultCode> codes = sendCommands(A, 33, index -> {
            OrderRequest order = createOrder(Side.SELL, 1, 101 + index);
            order.isReduceOnly = true;
            return order.encodeCommand();
        });
        assertThat(codes.indexOf(ResultCode.LIMIT_EXCEEDED)).isEqualTo(32);

        executeTrade(B, A, 98, 100);
        assertThat(describeBook()).isEqualTo("| 1@101 1@102");
    }

    @Test
    void sessionStoresAtMostOneWindowOfResults() {
        createAmpleTraders(A);
        LoginOutputDecoder login = driver.logInKey(A, false);
        byte[] frame = EncodedMessage.joinList(Collections.nCopies(256, Commands.encodeWithdraw(1)));
        Function<Integer, EncodedMessage> encodeUnconfirmed = frameIndex -> Inputs.encodeRequests(
                login.sessionId(),
                login.connectionId(),
                frame,
                input -> input.firstSequence(1 + 256L * frameIndex).unconfirmedCount(256 * frameIndex));
        driver.executeInputs(
                IntStream.rangeClosed(0, 64).boxed().map(encodeUnconfirmed).toArray(EncodedMessage[]::new));
        assertThat(takeMessages(RequestsIgnoredOutputDecoder.class))
                .extracting(RequestsIgnoredOutputDecoder::reason)
                .containsExactly(IgnoreReason.WINDOW_FULL);

        driver.executeInputs(encodeUnconfirmed.apply(0));
        assertThat(takeMessages(ResultDecoder.class).getFirst().value()).isEqualTo(1);
        assertThat(driver.queryAccount(A).withdrawnTotal()).isEqualTo(Limits.SESSION_WINDOW_SIZE);

        for (int confirmedCount : List.of(255, 256)) {
            driver.executeInputs(Inputs.encodeRequests(
                    login.sessionId(),
                    login.connectionId(),
                    frame,
                    input -> input.firstSequence(Limits.SESSION_WINDOW_SIZE + 1)
                            .unconfirmedCount(Limits.SESSION_WINDOW_SIZE - confirmedCount)));
            assertThat(takeMessages(ResultDecoder.class)).hasSize(confirmedCount == 256 ? 256 : 0);
        }
    }

    @ParameterizedTest(name = "rulesVersion={0}")
    @CsvSource({"3, 7", "4, 0"})
    void keyHasAtMost256SessionsWhoseTimersFireInSlicesOnlyUnderRulesVersion3(int rulesVersion, int sliceCount) {
        executor.setRulesVersion(rulesVersion);
        createAmpleTraders(A);
        driver.takeOutputs();
        driver.executeInputs(IntStream.rangeClosed(1, 256)
                .mapToObj(slot -> Inputs.encodeLogin(A, slot, true, 1, slot))
                .toArray(EncodedMessage[]::new));
        assertThat(takeMessages(LoginOutputDecoder.class).stream()
                        .map(LoginOutputDecoder::status)
                        .toList()
                        .indexOf(LoginStatus.WRONG_SLOT))
                .isEqualTo(255);

        driver.executeInputs(Inputs.encodeShardLost(0));
        driver.advanceTime(750);
        assertThat(driver.drainPendingWork()).isEqualTo(sliceCount);
    }

    @Test
    void pagesCoverTheBookAndTheOpenOrders() {
        createAmpleTraders(A);
        sendCommands(
                A,
                1300,
                index -> createOrder(
                                index % 2 == 0 ? Side.BUY : Side.SELL,
                                1,
                                index % 2 == 0 ? 99 - index % 9 : 101 + index * 0.01)
                        .encodeCommand());
        List<Long> bookOrderIds = new ArrayList<>();
        byte[] cursor = {};
        do {
            BookReplyDecoder page =
                    executor.answerQuery(A, Queries.encodeBook(1, 37, cursor)).decodeAs(BookReplyDecoder.class);
            page.orders().forEach(row -> bookOrderIds.add(row.orderId()));
            cursor = new byte[page.cursorLength()];
            page.getCursor(cursor, 0, cursor.length);
        } while (cursor.length > 0);
        List<Long> openOrderIds = new ArrayList<>();
        do {
            OrdersReplyDecoder page =
                    executor.answerQuery(A, Queries.encodeOrders(0, 0, cursor)).decodeAs(OrdersReplyDecoder.class);
            for (OrdersReplyDecoder.OrdersDecoder row : page.orders()) {
                openOrderIds.add(row.orderId());
                row.skipClientOrderId();
            }
            cursor = new byte[page.cursorLength()];
            page.getCursor(cursor, 0, cursor.length);
        } while (cursor.length > 0);

        assertThat(bookOrderIds).hasSize(1300).doesNotHaveDuplicates();
        assertThat(new TreeSet<>(openOrderIds)).hasSameSizeAs(openOrderIds).isEqualTo(new TreeSet<>(bookOrderIds));
    }

    @Test
    void identicalAccountsAreLiquidatedInAccountOrder() {
        createAmpleTraders(B, C);
        openIdenticalLongs(1000);
        sendCommands(C, 400, _ -> createOrder(Side.BUY, 10, 93).encodeCommand());
        driver.takeOutputs();

        reportPrice(1, 93);
        assertThat(driver.drainPendingWork()).isGreaterThan(3);
        List<FillEventDecoder> fills = takeMessages(FillEventDecoder.class);
        assertThat(fills.stream()
                        .filter(fill -> fill.kind() == FillKind.LIQUIDATION)
                        .map(FillEventDecoder::accountId)
                        .toList())
                .isEqualTo(IntStream.range(FIRST_BULK_ACCOUNT_ID, FIRST_BULK_ACCOUNT_ID + 400)
                        .boxed()
                        .toList());
        assertThat(driver.queryExchange().liquidationCount()).isEqualTo(1000);
        assertThat(driver.queryExchange().deleverageCount()).isEqualTo(600);
        assertThat(getPositionLots(B)).isEqualTo(-4000);
    }

    @Test
    void largePositionIsDeleveragedAgainstManyAccounts() {
        createTrader(B, 30_000);
        openIdenticalLongs(300);

        reportPrice(1, 120);
        driver.drainPendingWork();
        assertThat(takeTrades().stream().filter("10@120"::equals)).hasSize(300);
        assertThat(getCash(B)).isZero();
        assertThat(driver.queryMarket(1).openInterestLots()).isZero();
    }

    @Test
    void largestPositionsInAllMarketsDoNotOverflow() {
        long maxLots = 1 << 22;
        long maxPriceTicks = Integer.MAX_VALUE;
        driver.createTrader(A, 1L << 57);
        driver.createTrader(B, 1L << 57);
        driver.createScannedAccounts(10, 2500);
        Map<Integer, Long> prices = new TreeMap<>();
        driver.administerExchange(IntStream.rangeClosed(2, 256)
                .mapToObj(marketId -> {
                    var market = new MarketParameters(marketId);
                    market.tickSizeNanos = 1000;
                    market.maxOrderLots = maxLots;
                    market.maxPositionLots = maxLots;
                    market.takerFeePpm = 100;
                    market.tiers = List.of(new MarketParameters.Tier(0, 20_000));
                    prices.put(marketId, maxPriceTicks);
                    return market.encodeCommand();
                })
                .toArray(EncodedMessage[]::new));
        driver.sendCommand(ORACLE, Commands.encodePriceReport(prices));
        sendCommands(A, 255, index -> new OrderRequest(index + 2, Side.BUY, maxLots, maxPriceTicks).encodeCommand());
        sendCommands(B, 255, index -> new OrderRequest(index + 2, Side.SELL, maxLots, maxPriceTicks).encodeCommand());
        assertThat(driver.queryExchange().fillCount()).isEqualTo(255);

        prices.replaceAll((_, _) -> 1L);
        driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.HALTED));
        driver.administerExchange(Collections.nCopies(5, Commands.encodeSettleFunding(0, 50_000_000))
                .toArray(EncodedMessage[]::new));
        driver.sendCommand(ORACLE, Commands.encodePriceReport(prices));
        driver.administerExchange(Commands.encodeMarketMode(0, MarketMode.OPEN));
        assertThat(driver.queryAccount(A).equity()).isLessThan(-(1L << 61));
        driver.drainPendingWork();
        assertThat(driver.queryAccount(A).positions().count()).isZero();
    }

    /** Opens accounts that each hold 100 in cash and 10 lots bought from B at 100. */
    private void openIdenticalLongs(int accountCount) {
        placeOrder(B, Side.SELL, 10L * accountCount, 100);
        List<Integer> accountIds = IntStream.range(FIRST_BULK_ACCOUNT_ID, FIRST_BULK_ACCOUNT_ID + accountCount)
                .boxed()
                .toList();
        driver.createTraders(accountIds, convertToCash(100));
        driver.executeInputs(accountIds.stream()
                .map(accountId -> driver.encodeNextRequests(
                        accountId, List.of(createOrder(Side.BUY, 10, 100).encodeCommand())))
                .toArray(EncodedMessage[]::new));
        assertThat(getPositionLots(B)).isEqualTo(-10L * accountCount);
    }
}
