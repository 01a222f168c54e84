package com.lucerna.exchange.reference;

import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderEventDecoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import com.lucerna.exchange.reference.driver.OrderRequest;
import com.lucerna.exchange.reference.driver.QuoteMessages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Draws market parameters, prices and commands, at a scale at which margin limits and liquidations are common. */
final class CommandGenerator {
    /** A market with the generator's own price path. */
    private static final class SimulatedMarket {
        final int id;
        final long unit;
        final long maxPriceTicks;
        final long maxPositionLots;
        final long typicalLots;
        long priceTicks;

        SimulatedMarket(int id, long unit, long priceTicks, long typicalLots) {
            this.id = id;
            this.unit = unit;
            this.priceTicks = priceTicks;
            this.typicalLots = typicalLots;
            this.maxPriceTicks = Math.min(Integer.MAX_VALUE, 4 * priceTicks);
            this.maxPositionLots = Math.clamp((1L << 53) / unit / maxPriceTicks, 1, Integer.MAX_VALUE);
        }
    }

    private final Draws draws;
    private final List<SimulatedMarket> markets = new ArrayList<>();
    private final long typicalNotional;
    private final boolean isCalm;
    private final double volatility;
    private final double spread;
    private final double passiveOffset;
    private final double cashScale;
    private final double clientIdProbability;
    private final double reduceOnlyProbability;

    /**
     * With {@code isCalm}, prices move in small steps and margins are thin, so that accounts cross their limits while the
     * production engine's cached margin bounds stay in use.
     */
    private double errorFactor = 1;

    private double errorStepFactor = 1;

    CommandGenerator(Draws draws, boolean isCalm) {
        this.isCalm = isCalm;
        this.draws = draws;
        typicalNotional = draws.pickOne(300L, 50_000L, 1_000_000_000L, 1_000_000_000L, 1L << 44, 1L << 49);
        volatility = isCalm ? draws.pickOne(0.0005, 0.002) : draws.pickOne(0.002, 0.01, 0.03);
        spread = isCalm ? 0.0005 : draws.pickOne(0.001, 0.003, 0.01, 0.03);
        passiveOffset = draws.pickOne(-0.3, 0.1, 0.5);
        cashScale = draws.pickOne(0.3, 0.5, 1.0, 3.0) * (isCalm ? 0.15 : 1);
        clientIdProbability = draws.pickOne(0.0, 0.2, 0.6);
        reduceOnlyProbability = draws.pickOne(0.05, 0.15, 0.4);
        int marketId = 0;
        for (int count = draws.pickOne(1, 1, 2, 3, 5); count > 0; count--) {
            marketId += draws.pickOne(1, 1, 51);
            long priceTicks = Math.min(
                    typicalNotional / 10, isCalm ? 60_001L : draws.pickOne(12L, 400L, 10_000L, 60_001L, 700_000_000L));
            long lots = Math.clamp(typicalNotional / priceTicks, 1, draws.pickOne(3, 20, 1000, 100_000_000));
            markets.add(
                    new SimulatedMarket(marketId, Math.max(1, typicalNotional / priceTicks / lots), priceTicks, lots));
        }
    }

    long drawCashAmount() {
        return draws.distortValue(Math.max(
                1,
                (long) (typicalNotional * cashScale * draws.pickOne(0.05, 0.2, 0.4, 0.7, 1.0, 3.0))
                        + draws.drawInt(0, 9)));
    }

    long getAmpleCash() {
        return Math.min(typicalNotional * 64, 1L << 56);
    }

    List<EncodedMessage> drawListings() {
        return markets.stream()
                .map(market -> drawParameters(market).encodeCommand())
                .toList();
    }

    private MarketParameters drawParameters(SimulatedMarket market) {
        var parameters = new MarketParameters(market.id);
        parameters.tickSizeNanos = 1_000_000_000_000L;
        parameters.lotSizeNanos = market.unit;
        parameters.maxPriceTicks = market.maxPriceTicks;
        parameters.maxPositionLots =
                Math.min(market.maxPositionLots, market.typicalLots * draws.pickOne(5, 1000, 100_000));
        parameters.maxOrderLots =
                Math.min(parameters.maxPositionLots, market.typicalLots * draws.pickOne(4, 2000, 2000));
        parameters.maxOpenInterestLots = market.typicalLots * draws.pickOne(0, 0, 0, 0, 0, 8);
        parameters.takerFeePpm = draws.pickOne(0, 333, 500, isCalm ? 17 : 10_000);
        parameters.makerFeePpm =
                draws.pickOne(0, 101, -parameters.takerFeePpm, -parameters.takerFeePpm / 3, isCalm ? 3 : 10_000);
        parameters.priceBandPpm = draws.pickOne(20_000, 100_000, 100_000, 400_000, 1_000_000);
        parameters.liquidationSlippagePpm = draws.pickOne(0, 10_000, 50_000, 300_000, 1_000_000);
        parameters.liquidationPenaltyPpm = draws.pickOne(0, 5001, 15_000, 50_000);
        parameters.maxFundingRatePpm = draws.pickOne(0, 3, 10_000, 50_000);
        parameters.fundingIntervalMs = draws.pickOne(0L, 1000L, 7001L, 60_000L, 3_600_000L);
        parameters.indexTimeoutMs = draws.pickOne(0L, 0L, 1500L, 10_000L);
        parameters.impactNotional = typicalNotional * draws.pickOne(0, 1, 5);
        parameters.maxBasisPpm = draws.pickOne(0, 5000, 50_000);
        parameters.minSourceCount = draws.pickOne(0, 1, 1, 1, 1, 1, 1, 2);
        parameters.tiers = new ArrayList<>(List.of(new MarketParameters.Tier(
                0,
                isCalm
                        ? draws.pickOne(4000, 10_000, 20_000)
                        : draws.pickOne(1000, 20_000, 40_000, 100_000, 100_000, 333_333))));
        for (int count = draws.pickOne(0, 0, 1, 3, 7); count > 0; count--) {
            MarketParameters.Tier previous = parameters.tiers.getLast();
            parameters.tiers.add(new MarketParameters.Tier(
                    previous.minNotional() + draws.drawLong(1, 2 * typicalNotional),
                    previous.initialMarginPpm() + draws.drawInt(0, isCalm ? 3000 : 60_000)));
        }
        return parameters;
    }

    /** Returns a parameter change or a new listing, often with one field at or beyond its limit. */
    EncodedMessage drawMarketChange() {
        MarketParameters parameters = drawParameters(draws.pickElement(markets));
        long value = draws.pickOne(
                -1L,
                0L,
                1L,
                16L,
                17L,
                999L,
                10_001L,
                50_001L,
                1_000_001L,
                28_800_001L,
                86_400_001L,
                1L << 31,
                (1L << 53) + 1,
                Long.MAX_VALUE);
        if (draws.drawChance(0.3)) {
            parameters.marketId = draws.pickOne(0, 200, 256, 257);
            parameters.symbol = draws.pickOne("", "M1", "A B", "A\0B", "ABCDEFGHIJKLMNOPQRSTUVWX", "NEW", "NEW");
            parameters.maxPriceTicks = 0;
        }
        switch (draws.drawInt(0, 30)) {
            case 0 -> parameters.tickSizeNanos = value;
            case 1 -> parameters.lotSizeNanos = value;
            case 2 -> parameters.makerFeePpm = (int) -value;
            case 3 -> parameters.takerFeePpm = (int) value;
            case 4 -> parameters.priceBandPpm = (int) value;
            case 5 -> parameters.liquidationSlippagePpm = (int) value;
            case 6 -> parameters.liquidationPenaltyPpm = (int) value;
            case 7 -> parameters.maxFundingRatePpm = (int) value;
            case 8 -> parameters.fundingIntervalMs = value;
            case 9 -> parameters.indexTimeoutMs = value;
            case 10 -> parameters.impactNotional = value;
            case 11 -> parameters.maxOrderLots = value;
            case 12 -> parameters.maxPositionLots = value;
            case 13 -> parameters.maxPriceTicks = value;
            case 14 -> parameters.maxOpenInterestLots = value;
            case 15 -> parameters.maxBasisPpm = (int) value;
            case 16 -> parameters.minSourceCount = (int) value;
            case 17 -> parameters.tiers.add(new MarketParameters.Tier(value, draws.pickOne(999, 1_000_000, 1_000_001)));
            case 18 -> parameters.tiers.removeFirst();
            default -> {}
        }
        return parameters.encodeCommand();
    }

    /** Returns a listed market id, 0 with {@code allMarketsProbability}, or rarely an unlisted one. */
    int drawMarketId(double allMarketsProbability) {
        return draws.drawChance(allMarketsProbability) ? 0 : draws.distortInt(draws.pickElement(markets).id) & 0xFFFF;
    }

    /** Moves all prices by noise, or rarely by a shared gap. */
    void movePrices() {
        double gap = !isCalm && draws.drawChance(0.2)
                ? draws.pickOne(0.5, 0.8, 0.85, 0.9, 0.95, 1.05, 1.11, 1.18, 1.25, 2.0)
                : 1;
        for (SimulatedMarket market : markets) {
            double factor = (draws.drawChance(0.8) ? gap : 1) * (1 + volatility * draws.drawGaussian());
            market.priceTicks = Math.clamp(Math.round(market.priceTicks * factor), 1, market.maxPriceTicks);
        }
    }

    EncodedMessage drawSettlement() {
        SimulatedMarket market = draws.pickElement(markets);
        return Commands.encodeSettleMarket(
                draws.distortInt(market.id) & 0xFFFF,
                draws.distortValue(Math.round(market.priceTicks * draws.pickOne(0.5, 1.0, 1.0, 1.3))));
    }

    EncodedMessage drawGuardCommand() {
        SimulatedMarket market = draws.pickElement(markets);
        return draws.drawChance(0.5)
                ? Commands.encodeMaxIndexMove(
                        drawMarketId(0.5), draws.pickOne(-1, 0, 0, 1, 5_000, 30_000, 200_000, 1_000_000, 1_000_001))
                : Commands.encodeConfirmIndex(
                        draws.distortInt(market.id) & 0xFFFF,
                        draws.distortValue(Math.round(market.priceTicks * draws.pickOne(1.0, 1.0, 1.02, errorFactor))));
    }

    /** Returns the factor of a faulty source's prices. It mostly stays or continues a walk, and sometimes jumps or returns to 1. */
    double drawErrorFactor() {
        if (draws.drawChance(0.1)) {
            errorFactor = draws.pickOne(1.0, 1.0, 1.0, 0.1, 0.7, 0.95, 1.06, 10.0);
            errorStepFactor = draws.pickOne(1.0, 1.0, 0.99, 0.97, 1.02);
        }
        errorFactor *= errorStepFactor;
        return errorFactor;
    }

    EncodedMessage drawPriceReport() {
        return drawPriceReport(1);
    }

    EncodedMessage drawPriceReport(double priceFactor) {
        Map<Integer, Long> prices = new LinkedHashMap<>();
        for (SimulatedMarket market : markets) {
            if (draws.drawChance(0.9)) {
                prices.put(
                        draws.distortInt(market.id) & 0xFFFF,
                        draws.distortValue(Math.round(market.priceTicks * priceFactor) + draws.pickOne(0, 0, 1, -1)));
            }
        }
        return Commands.encodePriceReport(prices);
    }

    OrderRequest drawOrder(long nowMs) {
        SimulatedMarket market = draws.pickElement(markets);
        Side side = draws.pickOne(Side.BUY, Side.SELL);
        var order =
                new OrderRequest(draws.distortInt(market.id) & 0xFFFF, side, drawLots(market), drawPrice(market, side));
        order.timeInForce = draws.pickOne(
                TimeInForce.GTC,
                TimeInForce.GTC,
                TimeInForce.GTC,
                TimeInForce.GTC,
                TimeInForce.GTC,
                TimeInForce.GTD,
                TimeInForce.IOC,
                TimeInForce.FOK);
        order.selfTrade = draws.pickOne(
                SelfTradeMode.CANCEL_MAKER,
                SelfTradeMode.CANCEL_MAKER,
                SelfTradeMode.CANCEL_TAKER,
                SelfTradeMode.CANCEL_BOTH);
        order.isPostOnly = draws.drawChance(0.12);
        order.isReduceOnly = draws.drawChance(reduceOnlyProbability);
        order.isMarket = draws.drawChance(0.12);
        order.clientOrderId = draws.drawChance(clientIdProbability) ? drawClientOrderId() : "";
        order.expireTimeMs = draws.distortValue(
                order.timeInForce == TimeInForce.GTD ? nowMs + draws.pickOne(0, 1, 500, 500, 3000, 60_000) : 0);
        if (draws.drawChance(0.12)) {
            boolean isAbove = draws.drawChance(0.5);
            order.triggerKind = isAbove ? TriggerKind.MARK_AT_OR_ABOVE : TriggerKind.MARK_AT_OR_BELOW;
            order.triggerPriceTicks = drawPrice(market, isAbove ? Side.SELL : Side.BUY);
        }
        return order;
    }

    /** Returns many small orders of one shape, enough to exceed the slice sizes and the step limits. */
    List<EncodedMessage> drawBulkOrders(long nowMs, int count) {
        OrderRequest order = drawOrder(nowMs);
        order.isMarket &= order.triggerKind != TriggerKind.NONE;
        order.quantityLots = Math.max(1, order.quantityLots / draws.pickOne(200, 2000));
        long basePriceTicks = order.priceTicks;
        int priceRangeTicks = draws.pickOne(0, 3, 40, 3000);
        String clientIdPrefix = draws.drawChance(0.3) ? "bulk-" + draws.drawInt(0, 99) + "-" : "";
        List<EncodedMessage> commands = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            order.priceTicks = basePriceTicks + (order.side == Side.BUY ? -1 : 1) * draws.drawLong(0, priceRangeTicks);
            order.clientOrderId = clientIdPrefix.isEmpty() ? "" : clientIdPrefix + index;
            commands.add(order.encodeCommand());
        }
        return commands;
    }

    EncodedMessage drawAmend(long orderId, String clientOrderId, OrderEventDecoder lastEvent) {
        SimulatedMarket market = markets.stream()
                .filter(candidate -> candidate.id == lastEvent.marketId())
                .findAny()
                .orElse(markets.getFirst());
        long quantityLots = draws.pickOne(
                0L,
                lastEvent.quantityLots(),
                lastEvent.quantityLots() / 2,
                lastEvent.filledLots(),
                drawLots(market),
                drawLots(market));
        long priceTicks = draws.pickOne(
                0L, lastEvent.priceTicks(), drawPrice(market, lastEvent.side()), drawPrice(market, lastEvent.side()));
        return Commands.encodeAmend(orderId, clientOrderId, quantityLots, priceTicks);
    }

    /** Returns a {@code PlaceStopOrder} whose terms usually fit together, and which usually reduces one of {@code positions}. */
    EncodedMessage drawStopOrder(long nowMs, List<Map.Entry<Integer, Side>> positions) {
        OrderRequest order = drawOrder(nowMs);
        if (!positions.isEmpty() && draws.drawChance(0.8)) {
            Map.Entry<Integer, Side> exit = draws.pickElement(positions);
            order.marketId = exit.getKey();
            order.side = exit.getValue();
        }
        SimulatedMarket market = markets.stream()
                .filter(candidate -> candidate.id == order.marketId)
                .findAny()
                .orElse(markets.getFirst());
        boolean isAbove = draws.drawChance(0.5);
        order.isStop = true;
        order.isPostOnly &= draws.drawChance(0.1);
        order.followsLastPrice = draws.drawChance(0.5);
        order.isPriceProtected = draws.drawChance(0.25);
        order.closesPosition = draws.drawChance(0.3);
        order.endsWithPosition = draws.drawChance(order.closesPosition ? 0.97 : 0.4);
        order.isReduceOnly |= order.endsWithPosition && draws.drawChance(0.97);
        order.callbackPpm =
                draws.drawChance(0.4) ? draws.distortInt(draws.pickOne(1, 500, 5_000, 50_000, 999_999, 1_000_000)) : 0;
        order.isMarket = draws.drawChance(order.closesPosition || order.callbackPpm != 0 ? 0.97 : 0.6);
        order.quantityLots = order.closesPosition && draws.drawChance(0.97) ? 0 : drawLots(market);
        order.priceTicks = drawPrice(market, order.side);
        order.triggerKind = draws.drawChance(0.02)
                ? TriggerKind.NONE
                : isAbove ? TriggerKind.MARK_AT_OR_ABOVE : TriggerKind.MARK_AT_OR_BELOW;
        order.triggerPriceTicks = order.callbackPpm != 0 && draws.drawChance(0.5)
                ? 0
                : drawPrice(market, isAbove == (order.callbackPpm == 0) ? Side.SELL : Side.BUY);
        return order.encodeCommand();
    }

    EncodedMessage drawMarginCommand() {
        int marketId = drawMarketId(0.01);
        return switch (draws.drawInt(0, 9)) {
            case 0, 1, 2, 3 ->
                Commands.encodeMarginMode(marketId, draws.drawChance(0.85) ? MarginMode.ISOLATED : MarginMode.CROSS);
            case 4, 5, 6 ->
                Commands.encodeLeverage(
                        marketId, draws.distortInt(draws.pickOne(0, 1, 2, 3, 4, 10, 25, 50, 250, 1_000)));
            default ->
                Commands.encodeAdjustMargin(
                        marketId,
                        draws.distortValue(drawCashAmount() / draws.pickOne(-1_000, -30, -5, 10, 100)),
                        marketId == 1 ? "" : "margin");
        };
    }

    /** Returns a change of the mode or the leverage, or the mass cancel that must precede most of those. */
    EncodedMessage drawSettingChange() {
        int marketId = drawMarketId(0);
        return draws.pickOne(
                Commands.encodeMassCancel(marketId, SideFilter.BOTH),
                Commands.encodeMarginMode(marketId, draws.pickOne(MarginMode.ISOLATED, MarginMode.CROSS)),
                Commands.encodeLeverage(marketId, draws.pickOne(0, 0, 1, 3, 10, 50)));
    }

    /** Returns a mass quote, a command of its protection, or one that selects a cancel scope. */
    EncodedMessage drawMakerCommand() {
        int groupId = draws.distortInt(draws.pickOne(0, 0, 0, 15)) & 0xFF;
        return switch (draws.drawInt(0, 19)) {
            case 0, 1, 2 ->
                QuoteMessages.encodeProtection(
                        groupId,
                        draws.distortValue(draws.pickOne(1, 500, 60_000)),
                        draws.distortValue(draws.pickOne(0, 1, 500, 5000)),
                        draws.distortValue(typicalNotional * draws.pickOne(0, 1, 4) / 2),
                        draws.distortValue(typicalNotional * draws.pickOne(0, 1, 3) / 3));
            case 3 ->
                draws.drawChance(0.8)
                        ? QuoteMessages.encodeReset(groupId)
                        : QuoteMessages.encodeProtection(groupId, 0, 0, 0, 0);
            case 4, 5 ->
                QuoteMessages.encodeDisconnectScope(
                        draws.pickOne(DisconnectScope.ACCOUNT, DisconnectScope.SESSION), draws.drawChance(0.5));
            case 6 ->
                QuoteMessages.encodeSparingCancel(
                        drawMarketId(0.4), draws.pickOne(SideFilter.BOTH, SideFilter.BUY, SideFilter.SELL));
            case 7 ->
                QuoteMessages.encodeSparingSwitch(
                        drawMarketId(0.4), draws.distortValue(draws.pickOne(0, 1, 500, 5000)));
            default -> {
                SimulatedMarket market = draws.pickElement(markets);
                long centerTicks = draws.drawChance(0.6) ? market.priceTicks : drawPrice(market, Side.BUY);
                yield QuoteMessages.encodeMassQuote(
                        draws.distortInt(market.id) & 0xFFFF,
                        groupId,
                        drawLevels(market, centerTicks, -1),
                        drawLevels(market, centerTicks, 1));
            }
        };
    }

    private int[] drawLevels(SimulatedMarket market, long centerTicks, int direction) {
        int levelCount = draws.drawChance(0.05) ? draws.pickOne(20, 64, 64, 65) : draws.pickOne(0, 1, 3, 6);
        long stepTicks = Math.max(1, Math.round(market.priceTicks * spread / 4));
        int[] levels = new int[2 * levelCount];
        long priceTicks = centerTicks;
        for (int index = 0; index < levels.length; index += 2) {
            priceTicks += direction * stepTicks * draws.pickOne(1, 1, 1, 2);
            levels[index] = (int) priceTicks;
            levels[index + 1] = (int) (Math.max(1, market.typicalLots / levelCount / 2) * draws.pickOne(1, 1, 2, 3));
        }
        if (levelCount > 0) {
            int index = draws.drawInt(0, levels.length - 1);
            levels[index] = draws.distortInt(levels[index]);
        }
        return levels;
    }

    String drawClientOrderId() {
        if (draws.drawChance(0.02)) {
            return draws.pickOne("a b", "\u007F", "!~", "x".repeat(36), "x".repeat(37), "c1\0", "y".repeat(200));
        }
        int number = draws.drawInt(0, 60);
        return "c".repeat(1 + number % 7 * 5) + number;
    }

    private long drawLots(SimulatedMarket market) {
        return draws.distortValue(draws.drawLong(1, market.typicalLots * draws.pickOne(1, 2, 2, 6)));
    }

    /** Returns a price that usually rests on {@code side} and sometimes crosses. */
    private long drawPrice(SimulatedMarket market, Side side) {
        double distance = Math.max(1.5, market.priceTicks * spread)
                * (passiveOffset + draws.drawGaussian())
                * draws.pickOne(1, 1, 1, 1, 1, 5, 15);
        return draws.distortValue(market.priceTicks + Math.round(side == Side.BUY ? -distance : distance));
    }
}
