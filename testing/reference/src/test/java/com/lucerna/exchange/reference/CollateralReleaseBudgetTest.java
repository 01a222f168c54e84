package com.lucerna.exchange.reference;

import static com.lucerna.exchange.reference.ScenarioSupport.AMPLE_CASH;
import static com.lucerna.exchange.reference.ScenarioSupport.convertToCash;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.expectation.ExpectedFailure;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.ProductionExecutor;
import com.lucerna.exchange.reference.driver.TestGenesis;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Each account has an isolated long of 10 lots from 100, and places an order of one lot at a stale index. The next price is 70. */
final class CollateralReleaseBudgetTest {
    private static final int SELLER_ID = 2;
    private static final int MAX_ACCOUNT_COUNT = 4_096;

    /** The position's margin of 100, and the order's of 15. */
    private static final long EXPECTED_LOSS = convertToCash(115);

    @AutoClose
    private final ExchangeDriver driver =
            new ExchangeDriver(new ProductionExecutor(TestGenesis.GENESIS, TestGenesis.VERIFIER));

    /** Returns the accounts, of which the first {@link #MAX_ACCOUNT_COUNT} have placed {@code bid} at a stale index. */
    private List<Integer> reachLimit(MarketParameters parameters, long cash, OrderRequest bid) {
        driver.createTrader(SELLER_ID, convertToCash(AMPLE_CASH));
        driver.administerExchange(parameters.encodeCommand());
        driver.sendCommand(SELLER_ID, Commands.encodePriceReport(Map.of(1, 10_000L)));
        List<Integer> accountIds =
                IntStream.rangeClosed(3, MAX_ACCOUNT_COUNT + 4).boxed().toList();
        for (int accountId : accountIds) {
            driver.createTrader(accountId, cash);
            driver.sendCommand(accountId, Commands.encodeMarginMode(1, MarginMode.ISOLATED));
            placeOrder(SELLER_ID, new OrderRequest(1, Side.SELL, 10, 10_000), OrderStatus.OPEN);
            placeOrder(accountId, new OrderRequest(1, Side.BUY, 10, 10_000), OrderStatus.FILLED);
        }
        parameters.indexTimeoutMs = 1_000;
        driver.administerExchange(parameters.encodeCommand());
        driver.advanceTimeWithoutOutage(2_000);
        accountIds.subList(0, MAX_ACCOUNT_COUNT).forEach(accountId -> placeOrder(accountId, bid, OrderStatus.OPEN));
        return accountIds;
    }

    @Test
    @ExpectedFailure(
            bug = "r6-clients-lead-20-stale-index-rejects-isolated-order",
            message = "the next account's order")
    void otherAccountsRefuseNoIsolatedOrder() {
        var bid = new OrderRequest(1, Side.BUY, 1, 6_000);
        int accountId =
                reachLimit(new MarketParameters(1), convertToCash(20_000), bid).get(MAX_ACCOUNT_COUNT);

        assertThat(driver.sendCommand(accountId, bid.encodeCommand()).code())
                .as("the next account's order")
                .isEqualTo(ResultCode.OK);
    }

    @Test
    void gapTakesNoUnusedCollateralOfAnyNumberOfAccounts() {
        var parameters = new MarketParameters(1);
        long cash = convertToCash(20_000);
        var bid = new OrderRequest(1, Side.BUY, 1, 6_000);
        List<Integer> accountIds = reachLimit(parameters, cash, bid);
        int refusedId = accountIds.get(MAX_ACCOUNT_COUNT);
        ResultCode codeAtLimit =
                driver.sendCommand(refusedId, bid.encodeCommand()).code();
        // The limit applies neither to a closing order nor to an account that already counts.
        placeOrder(refusedId, new OrderRequest(1, Side.SELL, 10, 10_100), OrderStatus.OPEN);
        long orderId = placeOrder(accountIds.getFirst(), bid, OrderStatus.OPEN);
        driver.sendCommand(accountIds.getFirst(), Commands.encodeCancel(orderId, ""));
        // An account without an order no longer counts.
        driver.sendCommand(accountIds.get(1), Commands.encodeMassCancel(1, SideFilter.BOTH));
        placeOrder(accountIds.getLast(), bid, OrderStatus.OPEN);

        driver.sendCommand(SELLER_ID, Commands.encodePriceReport(Map.of(1, 7_000L)));
        driver.drainPendingWork();
        long maxLoss = accountIds.stream()
                .mapToLong(accountId -> cash - driver.queryAccount(accountId).equity())
                .max()
                .orElseThrow();
        assertThat(maxLoss).as("largest loss of an account").isEqualTo(EXPECTED_LOSS);
        assertThat(codeAtLimit).isEqualTo(ResultCode.LIMIT_EXCEEDED);
    }

    private long placeOrder(int accountId, OrderRequest order, OrderStatus expectedStatus) {
        var result = driver.sendCommand(accountId, order.encodeCommand());
        assertThat(result.status()).isEqualTo(expectedStatus);
        return result.orderId();
    }
}
