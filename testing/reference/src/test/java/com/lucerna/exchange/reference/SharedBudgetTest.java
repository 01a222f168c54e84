package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A command that reduces risk has the same result whether or not other accounts spend the budgets of its batch. The reference
 * engine is too slow for this many orders.
 */
final class SharedBudgetTest {
    private static final int TRADER = 2;
    private static final int MAKER = 3;
    private static final int ORACLE = 4;
    private static final int FIRST_OTHER = 10;
    private static final int OTHER_COUNT = 20;
    private static final int OTHER_MARKET = 2;
    private static final int[] NO_LEVELS = {};

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void reducingCommandsDoNotDependOnOtherAccounts(int seed) {
        List<List<Object>> expected = runHistory(seed, /* hasOtherLoad= */ false);
        assertThat(expected).allMatch(result -> result.getFirst() == ResultCode.OK);
        assertThat(runHistory(seed, /* hasOtherLoad= */ true)).isEqualTo(expected);
    }

    private static List<List<Object>> runHistory(int seed, boolean hasOtherLoad) {
        var draws = new Draws(seed);
        List<List<Object>> results = new ArrayList<>();
        try (var driver = new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER))) {
            driver.createTraders(
                    IntStream.range(TRADER, FIRST_OTHER + OTHER_COUNT).boxed().toList(), 1L << 50);
            driver.administerExchange(
                    new MarketParameters(1).encodeCommand(), new MarketParameters(OTHER_MARKET).encodeCommand());
            driver.sendCommand(ORACLE, Commands.encodePriceReport(Map.of(1, 10_000L, OTHER_MARKET, 10_000L)));
            driver.sendCommand(MAKER, new OrderRequest(1, Side.SELL, 10_000, 10_000).encodeCommand());
            driver.sendCommand(TRADER, new OrderRequest(1, Side.BUY, 10_000, 10_000).encodeCommand());
            for (int round = 0; round < 8; round++) {
                EncodedMessage command = prepareCommand(driver, draws, (seed + round) % 4);
                List<EncodedMessage> frames = new ArrayList<>(hasOtherLoad ? prepareOtherLoad(driver) : List.of());
                frames.add(driver.encodeNextRequests(TRADER, List.of(command)));
                ResultDecoder result = Output.selectMessages(
                                driver.executeInputs(frames.toArray(EncodedMessage[]::new)), ResultDecoder.class)
                        .getLast();
                results.add(List.of(
                        result.code(),
                        result.status(),
                        result.filledLots(),
                        result.value(),
                        driver.queryAccount(TRADER).openOrderCount()));
                driver.takeOutputs();
            }
        }
        return results;
    }

    /** Places the orders that the trader's command will remove or trade with, and returns that command. */
    private static EncodedMessage prepareCommand(ExchangeDriver driver, Draws draws, int kind) {
        int count = draws.drawInt(30, 64);
        if (kind == 0) {
            driver.executeInputs(driver.encodeNextRequests(
                    MAKER, Collections.nCopies(count, new OrderRequest(1, Side.BUY, 1, 10_000).encodeCommand())));
            var order = new OrderRequest(1, Side.SELL, count, 10_000);
            order.isReduceOnly = true;
            order.timeInForce = draws.pickOne(TimeInForce.GTC, TimeInForce.IOC, TimeInForce.FOK);
            return order.encodeCommand();
        }
        driver.sendCommand(TRADER, QuoteMessages.encodeMassQuote(1, 0, createLevels(9_000, -1, count), NO_LEVELS));
        return switch (kind) {
            case 1 -> QuoteMessages.encodeMassQuote(1, 0, NO_LEVELS, NO_LEVELS);
            case 2 -> QuoteMessages.encodeMassQuote(1, 0, createLevels(9_000, -1, draws.drawInt(1, 10)), NO_LEVELS);
            default -> Commands.encodeMassCancel(0, SideFilter.BOTH);
        };
    }

    /** Returns frames that take over 20,000 match steps in the other market, and then remove 40,960 quotes there. */
    private static List<EncodedMessage> prepareOtherLoad(ExchangeDriver driver) {
        var longOrder = new OrderRequest(OTHER_MARKET, Side.BUY, 100_000, 12_000);
        longOrder.timeInForce = TimeInForce.FOK;
        List<EncodedMessage> frames = new ArrayList<>();
        for (int id = FIRST_OTHER; id < FIRST_OTHER + OTHER_COUNT; id++) {
            driver.executeInputs(driver.encodeNextRequests(id, encodeLadders(64)));
        }
        for (List<EncodedMessage> commands :
                List.of(Collections.nCopies(2, longOrder.encodeCommand()), encodeLadders(0))) {
            for (int id = FIRST_OTHER; id < FIRST_OTHER + OTHER_COUNT; id++) {
                frames.add(driver.encodeNextRequests(id, commands));
            }
        }
        return frames;
    }

    private static List<EncodedMessage> encodeLadders(int levelCount) {
        return IntStream.range(0, 16)
                .mapToObj(groupId -> QuoteMessages.encodeMassQuote(
                        OTHER_MARKET,
                        groupId,
                        createLevels(9_000, -1, levelCount),
                        createLevels(11_000, 1, levelCount)))
                .toList();
    }

    /** Returns pairs of a price and one lot. */
    private static int[] createLevels(int bestTicks, int stepTicks, int levelCount) {
        return IntStream.range(0, levelCount)
                .flatMap(level -> IntStream.of(bestTicks + level * stepTicks, 1))
                .toArray();
    }
}
