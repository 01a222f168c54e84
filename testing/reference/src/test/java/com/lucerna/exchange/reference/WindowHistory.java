package com.lucerna.exchange.reference;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.Inputs;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.Output;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A seeded history most of whose batches can run in parallel windows. Its accounts range from far below to far above the margin that
 * certifies them, and they trade with each other in all markets.
 */
final class WindowHistory {
    private static final int FIRST_ACCOUNT_ID = 2;
    private static final long START_TICKS = 1_000;
    private static final int RECENT_ORDER_COUNT = 24;

    /** An order that an account has placed. It may have closed. */
    private record KnownOrder(long orderId, String clientOrderId, int marketId, Side side) {}

    private final Draws draws;
    private final ExchangeDriver driver;
    private final int accountCount;
    private final int marketCount;
    /** The share of the commands that end a window. */
    private final double serialProbability;

    private final double takerProbability;
    private final double reduceOnlyProbability;
    private final double quoteProbability;
    private final double settingProbability;
    private final double triggerProbability;
    /** Whether every account has a protection limit that a few fills exceed. */
    private final boolean hasTightProtection;

    private final boolean hasStopTerms;
    private final int maxLots;
    private final Map<Integer, Long> marksTicks = new TreeMap<>();
    private final Map<Integer, List<KnownOrder>> ordersByAccountId = new HashMap<>();
    private final @Nullable WindowControls controls;

    private long lastOrderId;
    private int clientOrderCount;

    /** With {@code hasControls}, half of the accounts are sub-accounts; see {@link WindowControls}. */
    WindowHistory(long seed, BatchExecutor executor, boolean hasControls) {
        draws = new Draws(seed);
        driver = new ExchangeDriver(executor);
        accountCount = draws.pickOne(4, 12, 40);
        marketCount = draws.pickOne(2, 5, 9);
        serialProbability = draws.pickOne(0.0, 0.002, 0.01);
        takerProbability = draws.pickOne(0.05, 0.2, 0.5);
        reduceOnlyProbability = draws.pickOne(0.0, 0.02, 0.1);
        hasTightProtection = seed % 6 == 5;
        quoteProbability = Math.max(draws.pickOne(0.0, 0.05, 0.3), hasTightProtection ? 0.3 : 0);
        triggerProbability = seed % 6 == 4 ? 0.7 : 0.04;
        settingProbability = draws.pickOne(0.0, 0.3);
        hasStopTerms = draws.drawChance(0.5);
        maxLots = draws.pickOne(3, 20, 20);
        controls = hasControls ? new WindowControls(draws, driver, FIRST_ACCOUNT_ID, marksTicks) : null;
    }

    void runBatches(int batchCount) {
        setUpExchange();
        continueBatches(batchCount);
    }

    /** Starts a grace period. The marks are outdated for the first batches, and then move by up to 3%. */
    void causeOutage() {
        driver.advanceTime(6_000);
        continueBatches(10);
        marksTicks.replaceAll((_, markTicks) -> markTicks + draws.drawInt(-30, 30));
        driver.sendCommand(FIRST_ACCOUNT_ID, Commands.encodePriceReport(marksTicks));
    }

    void waitWithoutOutage(long durationMs) {
        driver.advanceTimeWithoutOutage(durationMs);
    }

    void continueBatches(int batchCount) {
        for (int index = 0; index < batchCount; index++) {
            driver.setTimeMs(driver.getTimeMs() + draws.pickOne(0, 0, 1, 5, 40, 120));
            List<EncodedMessage> inputs = new ArrayList<>();
            for (int count = draws.pickOne(0, 1, 3, 8, 20); count > 0; count--) {
                if (draws.drawChance(0.1)) {
                    inputs.add(Inputs.encodeSource(draws.drawInt(0, 3)));
                }
                // The accounts take turns, so that some are only makers in a window.
                int traderIndex = (index / 25 + draws.drawInt(0, accountCount / 2)) % accountCount;
                int accountId = getAccountId(traderIndex);
                inputs.add(driver.encodeNextRequests(
                        drawKeyId(traderIndex),
                        Stream.generate(() -> drawCommand(accountId))
                                .limit(draws.pickOne(1, 1, 2, 6))
                                .toList()));
            }
            driver.executeInputs(inputs.toArray(EncodedMessage[]::new));
            recordOrders(driver.takeOutputs());
            if (draws.drawChance(0.003)) {
                addSweeps();
            }
            if (controls != null && draws.drawChance(0.05)) {
                controls.changeState();
            }
        }
    }

    private int getAccountId(int traderIndex) {
        return controls == null ? FIRST_ACCOUNT_ID + traderIndex : controls.getAccountId(traderIndex);
    }

    private int drawKeyId(int traderIndex) {
        return controls == null ? getAccountId(traderIndex) : controls.drawKeyId(traderIndex);
    }

    private void setUpExchange() {
        for (int marketId = 1; marketId <= marketCount; marketId++) {
            var market = new MarketParameters(marketId);
            market.makerFeePpm = draws.pickOne(-100, 0, 200);
            market.takerFeePpm = draws.pickOne(100, 500, 5_000);
            market.priceBandPpm = draws.pickOne(30_000, 100_000);
            market.maxPositionLots = draws.pickOne(400, 100_000);
            market.maxOrderLots = market.maxPositionLots;
            market.fundingIntervalMs = draws.pickOne(0, 0, 60_000);
            market.tiers = draws.drawChance(0.5)
                    ? List.of(new MarketParameters.Tier(0, draws.pickOne(20_000, 100_000)))
                    : List.of(new MarketParameters.Tier(0, 50_000), new MarketParameters.Tier(500_000_000, 200_000));
            driver.administerExchange(market.encodeCommand());
            marksTicks.put(marketId, START_TICKS);
        }
        driver.depositCash(Limits.INSURANCE_ACCOUNT_ID, 1_000_000_000_000L);
        int traderCount = controls == null ? accountCount : accountCount / 2;
        for (int accountId = FIRST_ACCOUNT_ID; accountId < FIRST_ACCOUNT_ID + traderCount; accountId++) {
            // A lot is worth 10^7.
            driver.createTrader(accountId, accountId < FIRST_ACCOUNT_ID + 2 ? 1L << 45 : 1L << draws.drawInt(25, 38));
            driver.administerExchange(Commands.encodeSetAccount(accountId, draws.pickOne(0, 0, 0, 60), 0));
            if (accountId > FIRST_ACCOUNT_ID && draws.drawChance(settingProbability)) {
                driver.sendCommand(accountId, Commands.encodeLeverage(drawMarketId(), draws.drawInt(1, 10)));
                driver.sendCommand(
                        accountId,
                        Commands.encodeMarginMode(
                                drawMarketId(),
                                draws.pickOne(MarginMode.CROSS, MarginMode.ISOLATED, MarginMode.ISOLATED)));
            }
            if (draws.drawChance(0.3)) {
                driver.sendCommand(accountId, QuoteMessages.encodeDisconnectScope(DisconnectScope.SESSION, false));
            }
            if (hasTightProtection || (quoteProbability > 0 && draws.drawChance(0.3))) {
                long maxNotional = 1L << (hasTightProtection ? draws.drawInt(27, 30) : draws.drawInt(31, 44));
                driver.sendCommand(
                        accountId,
                        QuoteMessages.encodeProtection(
                                0, draws.pickOne(50, 5_000), 100, maxNotional, draws.pickOne(0L, maxNotional / 2)));
            }
        }
        if (controls != null) {
            controls.createSubAccounts(traderCount, accountCount - traderCount);
        }
        for (int index = 0; index < accountCount; index++) {
            ordersByAccountId.put(getAccountId(index), new ArrayList<>());
        }
        driver.sendCommand(FIRST_ACCOUNT_ID, Commands.encodePriceReport(marksTicks));
    }

    /** Orders of over 16 steps in several markets of one batch, which spend the account's step budget. */
    private void addSweeps() {
        List<EncodedMessage> sweeps = new ArrayList<>();
        for (int index = 0; index < 7; index++) {
            int marketId = drawMarketId();
            var maker = new OrderRequest(marketId, Side.SELL, 1, marksTicks.get(marketId) + 1);
            for (int part = 0; part < 2; part++) {
                driver.executeInputs(
                        driver.encodeNextRequests(FIRST_ACCOUNT_ID, Collections.nCopies(190, maker.encodeCommand())));
            }
            // The account's own orders are removed, one in each step, so that no position limit applies.
            var taker = new OrderRequest(marketId, Side.BUY, 200, marksTicks.get(marketId) + 1);
            taker.timeInForce = TimeInForce.IOC;
            sweeps.add(taker.encodeCommand());
        }
        driver.executeInputs(driver.encodeNextRequests(FIRST_ACCOUNT_ID, sweeps));
        recordOrders(driver.takeOutputs());
    }

    private void recordOrders(List<Output> outputs) {
        for (Output output : outputs) {
            if (output.message().createDecoder() instanceof OrderEventDecoder event
                    && event.reason() == OrderReason.PLACED) {
                ordersByAccountId
                        .get(output.key())
                        .add(new KnownOrder(event.orderId(), event.clientOrderId(), event.marketId(), event.side()));
                lastOrderId = Math.max(lastOrderId, event.orderId());
            }
        }
    }

    private EncodedMessage drawCommand(int accountId) {
        if (draws.drawChance(serialProbability)) {
            return drawSerialCommand();
        }
        if (draws.drawChance(quoteProbability)) {
            return drawMassQuote();
        }
        if (draws.drawChance(0.01)) {
            return Commands.encodeDeadManSwitch(
                    draws.drawInt(0, marketCount), draws.pickOne(0, 60_000, 60_000, 60_000, 900));
        }
        List<KnownOrder> orders = ordersByAccountId.get(accountId);
        if (orders.isEmpty() || draws.drawChance(0.55)) {
            return drawOrder().encodeCommand();
        }
        KnownOrder order = orders.get(Math.max(0, orders.size() - draws.drawInt(1, RECENT_ORDER_COUNT)));
        // Some ids are those of the present batch, of other accounts, or of no order.
        long orderId = draws.drawChance(0.1) ? lastOrderId + draws.drawInt(-5, 20) : order.orderId();
        boolean usesClientId = !order.clientOrderId().isEmpty() && draws.drawChance(0.5);
        if (controls != null && draws.drawChance(0.2)) {
            return drawMatchingChange(usesClientId ? 0 : orderId, order);
        }
        if (draws.drawChance(0.6)) {
            return Commands.encodeCancel(usesClientId ? 0 : orderId, order.clientOrderId());
        }
        return Commands.encodeAmend(
                usesClientId ? 0 : orderId,
                order.clientOrderId(),
                draws.drawInt(0, maxLots),
                draws.drawChance(0.3) ? 0 : drawPriceTicks(order.marketId(), order.side()));
    }

    /** The cancel or the amend of the web API. */
    private EncodedMessage drawMatchingChange(long orderId, KnownOrder order) {
        int marketId = draws.drawChance(0.9) ? order.marketId() : drawMarketId();
        if (draws.drawChance(0.5)) {
            return EncodedMessage.encodeMessage(
                    new CancelMatchingOrderEncoder(),
                    cancel -> cancel.orderId(orderId).marketId(marketId).clientOrderId(order.clientOrderId()));
        }
        return EncodedMessage.encodeMessage(
                new AmendMatchingOrderEncoder(),
                amend -> amend.orderId(orderId)
                        .priceTicks(drawPriceTicks(order.marketId(), order.side()))
                        .quantityLots(draws.drawInt(0, maxLots))
                        .marketId(marketId)
                        .side(order.side())
                        .triggerPriceTicks(Limits.ANY_TRIGGER_PRICE)
                        .clientOrderId(order.clientOrderId()));
    }

    private EncodedMessage drawSerialCommand() {
        int marketId = drawMarketId();
        return switch (draws.drawInt(0, hasStopTerms ? 9 : 5)) {
            case 0 -> Commands.encodeMassCancel(draws.drawInt(0, marketCount), SideFilter.BOTH);
            case 1 -> Commands.encodeWithdraw(1L << draws.drawInt(20, 36));
            case 2 -> QuoteMessages.encodeProtection(0, 0, 0, 0, 0);
            case 3 -> {
                OrderRequest order = drawOrder();
                order.clientOrderId = "id-" + draws.drawInt(0, clientOrderCount);
                yield order.encodeCommand();
            }
            case 6, 7, 8, 9 -> drawStop(marketId).encodeCommand();
            default -> {
                marksTicks.merge(marketId, (long) draws.drawInt(-15, 15), Long::sum);
                yield Commands.encodePriceReport(Map.of(marketId, marksTicks.get(marketId)));
            }
        };
    }

    /** A stop that follows the last price, trails, or ends with its position. */
    private OrderRequest drawStop(int marketId) {
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        var stop = new OrderRequest(marketId, side, draws.drawInt(1, maxLots), 0);
        stop.isStop = true;
        stop.isMarket = true;
        stop.timeInForce = TimeInForce.IOC;
        stop.triggerKind = side == Side.BUY ? TriggerKind.MARK_AT_OR_ABOVE : TriggerKind.MARK_AT_OR_BELOW;
        stop.followsLastPrice = draws.drawChance(0.5);
        stop.endsWithPosition = draws.drawChance(0.5);
        stop.isReduceOnly = stop.endsWithPosition;
        stop.callbackPpm = draws.pickOne(0, 0, 0, 20_000);
        stop.triggerPriceTicks = stop.callbackPpm != 0
                ? 0
                : marksTicks.get(marketId) + (side == Side.BUY ? 1L : -1L) * draws.drawInt(5, 40);
        return stop;
    }

    private OrderRequest drawOrder() {
        int marketId = drawMarketId();
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        var order = new OrderRequest(
                marketId,
                side,
                draws.drawInt(1, maxLots) * draws.pickOne(1, 1, 1, 1, 8),
                drawPriceTicks(marketId, side));
        order.timeInForce = draws.drawChance(0.8)
                ? TimeInForce.GTC
                : draws.pickOne(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.GTD);
        order.expireTimeMs = order.timeInForce != TimeInForce.GTD
                ? 0
                : driver.getTimeMs() + (draws.drawChance(0.05) ? 300 : 600_000);
        order.isPostOnly = order.timeInForce == TimeInForce.GTC && draws.drawChance(0.5);
        order.isMarket = order.timeInForce == TimeInForce.IOC && draws.drawChance(0.2);
        order.isReduceOnly = draws.drawChance(reduceOnlyProbability);
        order.selfTrade =
                draws.pickOne(SelfTradeMode.CANCEL_MAKER, SelfTradeMode.CANCEL_TAKER, SelfTradeMode.CANCEL_BOTH);
        order.clientOrderId = draws.drawChance(0.4) ? "id-" + ++clientOrderCount : "";
        if (draws.drawChance(triggerProbability)) {
            order.triggerKind = draws.pickOne(TriggerKind.MARK_AT_OR_ABOVE, TriggerKind.MARK_AT_OR_BELOW);
            order.triggerPriceTicks = marksTicks.get(marketId) + draws.drawInt(-20, 20);
        }
        return order;
    }

    private EncodedMessage drawMassQuote() {
        int marketId = drawMarketId();
        int markTicks = Math.toIntExact(marksTicks.get(marketId));
        int distanceTicks = draws.drawInt(1, 6);
        return QuoteMessages.encodeMassQuote(
                marketId, 0, drawLevels(markTicks - distanceTicks, -1), drawLevels(markTicks + distanceTicks, 1));
    }

    private int[] drawLevels(int bestTicks, int direction) {
        return IntStream.range(0, draws.pickOne(0, 1, 3, 3, 12))
                .flatMap(level -> IntStream.of(bestTicks + direction * level, draws.drawInt(1, maxLots)))
                .toArray();
    }

    private long drawPriceTicks(int marketId, Side side) {
        int distanceTicks = draws.drawChance(takerProbability) ? -draws.drawInt(0, 25) : draws.drawInt(1, 25);
        return marksTicks.get(marketId) + (side == Side.BUY ? -distanceTicks : distanceTicks);
    }

    private int drawMarketId() {
        return draws.drawInt(1, marketCount);
    }
}
