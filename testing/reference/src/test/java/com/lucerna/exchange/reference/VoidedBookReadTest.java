package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.BookQueryEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.LoginOutputDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.Queries;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads and orders behind a pending mass cancel, on the production engine. */
final class VoidedBookReadTest {
    private final ProductionExecutor executor = new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER);

    @ParameterizedTest
    @EnumSource(names = {"BUY", "SELL"})
    void onlyReadsOfTheCancelledBookWaitUntilItsOrdersAreRemoved(Side side) {
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTraders(List.of(2, 3), 1_000_000_000_000L);
            driver.administerExchange(new MarketParameters(1).encodeCommand(), new MarketParameters(2).encodeCommand());
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 100L, 2, 100L)));
            for (int marketId = 1; marketId <= 2; marketId++) {
                driver.executeInputs(driver.encodeNextRequests(
                        marketId + 1,
                        Collections.nCopies(200, new OrderRequest(marketId, side, 1, 100).encodeCommand())));
            }
            List<EncodedMessage> massCancel = List.of(Commands.encodeMassCancel(0, SideFilter.BOTH));
            driver.executeInputs(driver.encodeNextRequests(2, massCancel), driver.encodeNextRequests(3, massCancel));
            for (; executor.hasPendingWork(); driver.executeInputs()) {
                for (int marketId = 1; marketId <= 2; marketId++) {
                    boolean hasOrders = driver.queryMarket(marketId).restingOrderCount() > 0;
                    assertThat(List.of(Queries.encodeDepth(marketId, 0), encodeBookQuery(marketId)))
                            .map(this::readsVoidedOrders)
                            .containsOnly(hasOrders);
                }
                assertThat(List.of(Queries.EXCHANGE, Queries.encodeDepth(9999, 0)))
                        .noneMatch(this::readsVoidedOrders);
            }
            assertThat(readsVoidedOrders(encodeBookQuery(2))).isFalse();
        }
    }

    @Test
    void oneBatchRemovesABoundedNumberOfVoidedOrders() {
        try (var driver = new ExchangeDriver(executor)) {
            crossVoidedOrders(driver);
            assertThat(driver.queryMarket(1).restingOrderCount()).isBetween(6_600L, 40_000L - 32_768 - 512);
        }
    }

    @Test
    @ExpectedFailure(bug = "kb08", message = "status of the crossing order")
    void orderRestsAcrossAnyNumberOfVoidedOrders() {
        try (var driver = new ExchangeDriver(executor)) {
            assertThat(crossVoidedOrders(driver))
                    .as("status of the crossing order")
                    .isEqualTo(OrderStatus.OPEN);
        }
    }

    @Test
    void bookReadDoesNotWaitForTheVoidedOrdersOfAnotherMarket() {
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTraders(List.of(2, 3), 1_000_000_000_000L);
            driver.administerExchange(new MarketParameters(1).encodeCommand(), new MarketParameters(2).encodeCommand());
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 100L, 2, 100L)));
            for (int frameIndex = 0; frameIndex < 50; frameIndex++) {
                driver.executeInputs(driver.encodeNextRequests(
                        2, Collections.nCopies(200, new OrderRequest(1, Side.SELL, 1, 100).encodeCommand())));
            }
            driver.sendCommand(3, new OrderRequest(2, Side.SELL, 1, 100).encodeCommand());
            driver.sendCommand(2, Commands.encodeMassCancel(0, SideFilter.BOTH));
            driver.sendCommand(3, Commands.encodeMassCancel(0, SideFilter.BOTH));

            int batchCount = 0;
            for (; executor.hasPendingWork() && readsVoidedOrders(Queries.encodeDepth(2, 0)); batchCount++) {
                driver.executeInputs();
            }

            assertThat(batchCount)
                    .as("batches until the other market's book is readable")
                    .isLessThan(10);
        }
    }

    @Test
    void bookReadDoesNotWaitForManyAccountsOfAnotherMarket() {
        try (var driver = new ExchangeDriver(executor)) {
            List<Integer> accountIds = IntStream.range(2, 1_402).boxed().toList();
            driver.createTraders(accountIds, 1_000_000_000L);
            driver.administerExchange(new MarketParameters(1).encodeCommand(), new MarketParameters(2).encodeCommand());
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 100L, 2, 100L)));
            List<EncodedMessage> commands = List.of(
                    new OrderRequest(1, Side.SELL, 1, 100).encodeCommand(), Commands.encodeDeadManSwitch(1, 100));
            accountIds.forEach(accountId -> driver.executeInputs(driver.encodeNextRequests(accountId, commands)));
            driver.advanceTime(100);

            assertThat(readsVoidedOrders(Queries.encodeDepth(1, 0))).isTrue();
            assertThat(readsVoidedOrders(Queries.encodeDepth(2, 0))).isFalse();
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"QUOTE_PROTECTION", "DISCONNECT"})
    void noReadShowsInvalidatedQuotes(OrderReason reason) {
        try (var driver = new ExchangeDriver(executor)) {
            driver.createTraders(List.of(2, 3), 1_000_000_000_000L);
            driver.administerExchange(new MarketParameters(1).encodeCommand(), new MarketParameters(2).encodeCommand());
            driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 100L, 2, 100L)));
            for (int frameIndex = 0; frameIndex < 10; frameIndex++) {
                driver.executeInputs(driver.encodeNextRequests(
                        3, Collections.nCopies(200, new OrderRequest(1, Side.SELL, 1, 100).encodeCommand())));
            }
            LoginOutputDecoder login = driver.logInKey(2, true);
            int[] asks = IntStream.range(100, 164)
                    .flatMap(ticks -> IntStream.of(ticks, 1))
                    .toArray();
            driver.sendCommand(
                    2, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, /* sparesStops= */ false));
            driver.sendCommand(2, QuoteMessages.encodeProtection(0, 1_000, 0, 1, 0));
            driver.sendCommand(2, QuoteMessages.encodeMassQuote(2, 0, new int[0], asks));
            if (reason == OrderReason.DISCONNECT) {
                driver.executeInputs(Inputs.encodeDisconnect(login.sessionId(), login.connectionId(), false));
                driver.advanceTime(1_000);
            } else {
                driver.sendCommand(3, new OrderRequest(2, Side.BUY, 1, 100).encodeCommand());
            }

            assertThat(driver.queryAccount(2).openOrderCount()).isZero();
            assertThat(executor.getEngine().findAccountWithVoidedOrders(0)).isEqualTo(2);
            assertThat(readsVoidedOrders(Queries.encodeDepth(2, 0))).isTrue();
            assertThat(readsVoidedOrders(Queries.encodeDepth(1, 0))).isFalse();

            // The 2,000 voided orders of market 1 get only every other batch.
            driver.sendCommand(3, Commands.encodeMassCancel(0, SideFilter.BOTH));
            IntStream.range(0, 8).forEach(_ -> driver.executeInputs());
            assertThat(driver.queryMarket(2).restingOrderCount()).isZero();
            assertThat(readsVoidedOrders(Queries.encodeDepth(2, 0))).isFalse();
            assertThat(executor.getEngine().findAccountWithVoidedOrders(0)).isEqualTo(3);
        }
    }

    /** Voids 40,000 asks, and returns the status of a bid at their price. */
    private static OrderStatus crossVoidedOrders(ExchangeDriver driver) {
        driver.createTraders(List.of(2, 3), 1_000_000_000_000L);
        driver.administerExchange(new MarketParameters(1).encodeCommand());
        driver.sendCommand(2, Commands.encodePriceReport(Map.of(1, 100L)));
        for (int count = 0; count < 200; count++) {
            driver.executeInputs(driver.encodeNextRequests(
                    2, Collections.nCopies(200, new OrderRequest(1, Side.SELL, 1, 100).encodeCommand())));
        }
        driver.sendCommand(2, Commands.encodeMassCancel(0, SideFilter.BOTH));
        return driver.sendCommand(3, new OrderRequest(1, Side.BUY, 1, 100).encodeCommand())
                .status();
    }

    private static EncodedMessage encodeBookQuery(int marketId) {
        return EncodedMessage.encodeMessage(
                new BookQueryEncoder(), query -> query.marketId(marketId).putCursor(new byte[0], 0, 0));
    }

    private boolean readsVoidedOrders(EncodedMessage query) {
        return executor.getEngine().readsVoidedOrders(query.getBuffer(), 0, query.getLength());
    }
}
