package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TradeEventDecoder;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.TestGenesis;
import com.lucerna.exchange.reference.model.ReferenceEngine;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.sbe.MessageDecoderFlyweight;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The fixture of the scenario tests. Each runs on the reference engine alone, and on the production engine alone; a third
 * run compares both with a twin that restores from snapshots. Market 1 is listed with the defaults of {@link
 * MarketParameters} and a mark of 100. Prices and amounts in the helpers are in the quote currency.
 */
@ParameterizedClass
@EnumSource(ScenarioSupport.Implementation.class)
abstract class ScenarioSupport {
    enum Implementation {
        REFERENCE,
        PRODUCTION,
        COMPARED
    }

    static final int A = 2;
    static final int B = 3;
    static final int C = 4;
    static final int D = 5;
    static final int ORACLE = 9;
    static final long AMPLE_CASH = 100_000_000;

    @Parameter
    Implementation implementation;

    BatchExecutor executor;
    ExchangeDriver driver;
    MarketParameters parameters = new MarketParameters(1);

    @BeforeEach
    void createExchange() {
        BatchExecutor auditedExecutor = switch (implementation) {
            case REFERENCE -> new ReferenceEngine(TestGenesis.GENESIS, TestGenesis.VERIFIER);
            case PRODUCTION -> new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);
            case COMPARED -> new ComparingExecutor(getRestoreIntervalBatches());
        };
        executor = new StreamAuditor(auditedExecutor);
        driver = new ExchangeDriver(executor);
        driver.createTrader(ORACLE, 0);
        applyParameters();
        reportPrice(1, 100);
    }

    int getRestoreIntervalBatches() {
        return 1;
    }

    @AfterEach
    void checkConservation() {
        try (ExchangeDriver closedDriver = driver) {
            ExchangeReplyDecoder exchange = closedDriver.queryExchange();
            long equitySum = 0;
            Map<Integer, Long> netLots = new TreeMap<>();
            int minEngineId = Math.max(Limits.FIRST_ENGINE_ID, exchange.maxAccountId() + 1);
            PrimitiveIterator.OfInt accountIds = IntStream.concat(
                            IntStream.rangeClosed(0, exchange.maxAccountId()),
                            IntStream.rangeClosed(minEngineId, exchange.maxEngineAccountId()))
                    .iterator();
            while (accountIds.hasNext()) {
                int accountId = accountIds.nextInt();
                if (executor.answerQuery(accountId, Queries.ACCOUNT).createDecoder()
                        instanceof AccountReplyDecoder account) {
                    equitySum += account.equity();
                    for (AccountReplyDecoder.PositionsDecoder position : account.positions()) {
                        netLots.merge(position.marketId(), position.lots(), Long::sum);
                    }
                }
            }
            assertThat(netLots.values()).allMatch(lots -> lots == 0);
            assertThat(equitySum).isEqualTo(exchange.depositedTotal() - exchange.withdrawnTotal());
        }
    }

    static long convertToTicks(double price) {
        return Math.round(price * 100);
    }

    static long convertToCash(double amount) {
        return Math.round(amount * 1_000_000);
    }

    void applyParameters() {
        driver.administerExchange(parameters.encodeCommand());
    }

    void createTrader(int accountId, double cash) {
        driver.createTrader(accountId, convertToCash(cash));
    }

    void createAmpleTraders(int... accountIds) {
        Arrays.stream(accountIds).forEach(accountId -> createTrader(accountId, AMPLE_CASH));
    }

    void reportPrice(int marketId, double price) {
        reportPrice(ORACLE, marketId, price);
    }

    void reportPrice(int keyId, int marketId, double price) {
        assertThat(driver.sendCommand(keyId, Commands.encodePriceReport(Map.of(marketId, convertToTicks(price))))
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    static OrderRequest createOrder(Side side, long lots, double price) {
        return new OrderRequest(1, side, lots, convertToTicks(price));
    }

    ResultDecoder placeOrder(int accountId, Side side, long lots, double price) {
        return placeOrder(accountId, side, lots, price, _ -> {});
    }

    ResultDecoder placeOrder(int accountId, Side side, long lots, double price, Consumer<OrderRequest> setOptions) {
        OrderRequest order = createOrder(side, lots, price);
        setOptions.accept(order);
        return driver.sendCommand(accountId, order.encodeCommand());
    }

    ResultDecoder placeSellStop(int accountId, long lots, double triggerPrice) {
        return placeOrder(accountId, Side.SELL, lots, 0, order -> {
            order.isMarket = true;
            order.isReduceOnly = true;
            order.triggerKind = TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = convertToTicks(triggerPrice);
        });
    }

    /** Sends {@code count} commands in full frames, and returns their result codes. */
    List<ResultCode> sendCommands(int accountId, int count, IntFunction<EncodedMessage> createCommand) {
        List<ResultCode> codes = new ArrayList<>();
        for (int index = 0; index < count; index += Limits.MAX_COMMANDS_PER_FRAME) {
            List<EncodedMessage> frame = IntStream.range(index, Math.min(count, index + Limits.MAX_COMMANDS_PER_FRAME))
                    .mapToObj(createCommand)
                    .toList();
            Output.selectMessages(
                            driver.executeInputs(driver.encodeNextRequests(accountId, frame)), ResultDecoder.class)
                    .forEach(result -> codes.add(result.code()));
        }
        return codes;
    }

    void executeTrade(int buyerId, int sellerId, long lots, double price) {
        executeTrade(1, buyerId, sellerId, lots, price);
    }

    void executeTrade(int marketId, int buyerId, int sellerId, long lots, double price) {
        placeOrder(sellerId, Side.SELL, lots, price, order -> order.marketId = marketId);
        assertThat(placeOrder(buyerId, Side.BUY, lots, price, order -> order.marketId = marketId)
                        .filledLots())
                .isEqualTo(lots);
    }

    long getPositionLots(int accountId) {
        AccountReplyDecoder.PositionsDecoder positions =
                driver.queryAccount(accountId).positions();
        return positions.hasNext() ? positions.next().lots() : 0;
    }

    long getCash(int accountId) {
        return driver.queryAccount(accountId).cash();
    }

    /** Returns market 1 as "bids | asks", each level as lots@price. */
    String describeBook() {
        DepthReplyDecoder depth = driver.queryDepth(1);
        List<String> words = new ArrayList<>();
        depth.bids().forEach(level -> words.add(describeLots(level.lots(), level.priceTicks())));
        words.add("|");
        depth.asks().forEach(level -> words.add(describeLots(level.lots(), level.priceTicks())));
        return String.join(" ", words);
    }

    <T extends MessageDecoderFlyweight> List<T> takeMessages(Class<T> type) {
        return Output.selectMessages(driver.takeOutputs(), type);
    }

    List<String> takeTrades() {
        return takeMessages(TradeEventDecoder.class).stream()
                .map(trade -> describeLots(trade.lots(), trade.priceTicks()))
                .toList();
    }

    List<OrderReason> takeCancelReasons() {
        return takeMessages(OrderEventDecoder.class).stream()
                .filter(event -> event.status() == OrderStatus.CANCELLED)
                .map(OrderEventDecoder::reason)
                .toList();
    }

    static String describeLots(long lots, long priceTicks) {
        return lots + "@"
                + BigDecimal.valueOf(priceTicks, 2).stripTrailingZeros().toPlainString();
    }
}
