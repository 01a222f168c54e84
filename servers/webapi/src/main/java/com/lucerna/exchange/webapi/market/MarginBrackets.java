package com.lucerna.exchange.webapi.market;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.Decimals;
import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.webapi.call.Json;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.node.ArrayNode;

/** A market's margin tiers in Binance's terms, and what follows from them for a position. Amounts are decimals. */
public final class MarginBrackets {
    private static final int MILLION = 1_000_000;

    /** The maintenance margin of a notional from {@code floor} to {@code cap} is {@code notional * ratio - deduction}. */
    private record Bracket(int leverage, BigDecimal floor, BigDecimal cap, BigDecimal ratio, BigDecimal deduction) {}

    private final Market market;
    private final List<Bracket> brackets = new ArrayList<>();

    public MarginBrackets(Market market) {
        this.market = market;
        MarketParameters parameters = market.getParameters();
        List<MarketParameters.MarginTier> tiers = parameters.tiers();
        long maxNotional = market.computeNotional(parameters.maxPriceTicks(), parameters.maxPositionLots());
        BigDecimal deduction = BigDecimal.ZERO;
        for (int index = 0; index < tiers.size(); index++) {
            var tier = tiers.get(index);
            BigDecimal floor = Decimals.toCashAmount(tier.minNotional());
            long cap = index + 1 < tiers.size()
                    ? tiers.get(index + 1).minNotional()
                    : Math.max(maxNotional, tier.minNotional());
            BigDecimal ratio = Json.toFraction(tier.initialMarginPpm()).divide(BigDecimal.TWO);
            if (index > 0) {
                deduction = deduction.add(
                        floor.multiply(ratio.subtract(brackets.getLast().ratio())));
            }
            brackets.add(new Bracket(
                    computeLeverage(tier.initialMarginPpm()), floor, Decimals.toCashAmount(cap), ratio, deduction));
        }
    }

    /** Returns the leverage whose margin rate, rounded up to a ppm, is {@code marginPpm}, or else the next lower one. */
    private static int computeLeverage(int marginPpm) {
        int leverage = Math.ceilDiv(MILLION, marginPpm);
        return Math.ceilDiv(MILLION, leverage) == marginPpm ? leverage : leverage - 1;
    }

    /** Returns the leverage of the first bracket. */
    public int getMaxLeverage() {
        return brackets.getFirst().leverage();
    }

    /** Returns the leverage in force for an account's {@code chosenLeverage}, which is 0 if it has chosen none. */
    public int getLeverage(int chosenLeverage) {
        return chosenLeverage == 0 ? getMaxLeverage() : Math.min(chosenLeverage, getMaxLeverage());
    }

    /** Returns the cap of the last bracket that allows {@link #getLeverage}. */
    public String formatMaxNotional(int chosenLeverage) {
        return brackets.stream()
                .filter(bracket -> bracket.leverage() >= getLeverage(chosenLeverage))
                .toList()
                .getLast()
                .cap()
                .toPlainString();
    }

    /** Returns whether {@link #getLeverage} applies to the whole of {@code notional}, in cash units. */
    public boolean appliesLeverage(long notional, int chosenLeverage) {
        return brackets.size() == 1
                || Decimals.toCashAmount(notional).compareTo(brackets.getFirst().cap()) <= 0
                || (chosenLeverage != 0 && Math.ceilDiv(notional, chosenLeverage) >= computeInitialMargin(notional));
    }

    /** Returns the initial margin that the open orders add to that of the position, in cash units. */
    public long computeOrderMargin(AccountState.Position position, int chosenLeverage) {
        long exposureLots =
                Math.max(position.lots() + position.openBuyLots(), position.openSellLots() - position.lots());
        return computeInitialMargin(market.computeNotional(position.markPriceTicks(), exposureLots), chosenLeverage)
                - computeInitialMargin(
                        market.computeNotional(position.markPriceTicks(), Math.abs(position.lots())), chosenLeverage);
    }

    public long computeMaintenanceMargin(long signedNotional) {
        return computeInitialMargin(Math.abs(signedNotional)) / 2;
    }

    public long computeInitialMargin(long notional, int chosenLeverage) {
        return Math.max(
                computeInitialMargin(notional), chosenLeverage == 0 ? 0 : Math.ceilDiv(notional, chosenLeverage));
    }

    /** Returns the margin that the tiers require for {@code notional}, as the engine rounds it, in cash units. */
    public long computeInitialMargin(long notional) {
        long deduction = 0;
        int marginPpm = 0;
        for (MarketParameters.MarginTier tier : market.getParameters().tiers()) {
            if (tier.minNotional() <= notional) {
                deduction += multiplyPpm(tier.minNotional(), tier.initialMarginPpm() - marginPpm, RoundingMode.FLOOR);
                marginPpm = tier.initialMarginPpm();
            }
        }
        return multiplyPpm(notional, marginPpm, RoundingMode.CEILING) - deduction;
    }

    private static long multiplyPpm(long amount, int ppm, RoundingMode rounding) {
        return BigDecimal.valueOf(amount)
                .multiply(Json.toFraction(ppm))
                .setScale(0, rounding)
                .longValueExact();
    }

    ArrayNode formatBrackets() {
        ArrayNode array = Json.createArray(Stream.empty());
        for (Bracket bracket : brackets) {
            array.add(Json.createObject()
                    .put("bracket", array.size() + 1)
                    .put("initialLeverage", bracket.leverage())
                    .put("notionalFloor", bracket.floor())
                    .put("notionalCap", bracket.cap())
                    .put("maintMarginRatio", bracket.ratio())
                    .put("cum", bracket.deduction()));
        }
        return array;
    }

    /**
     * Returns the mark, in ticks, from which the account is below its maintenance margin if no other mark moves, or 0 if
     * no valid price does that.
     *
     * @param excessMargin the account's equity less its maintenance margin, in cash units
     */
    public long findLiquidationPrice(AccountState.Position position, long excessMargin) {
        if (position.lots() == 0) {
            return 0;
        }
        BigDecimal threshold = computeNetValue(position.markPriceTicks(), position.lots())
                .subtract(Decimals.toCashAmount(excessMargin));
        long foundTicks = 0;
        long lowTicks = 1;
        long highTicks = market.getParameters().maxPriceTicks();
        while (lowTicks <= highTicks) {
            long priceTicks = (lowTicks + highTicks) / 2;
            boolean isLiquidated = computeNetValue(priceTicks, position.lots()).compareTo(threshold) < 0;
            foundTicks = isLiquidated ? priceTicks : foundTicks;
            if (isLiquidated == (position.lots() > 0)) {
                lowTicks = priceTicks + 1;
            } else {
                highTicks = priceTicks - 1;
            }
        }
        return foundTicks;
    }

    /** Returns a position's signed notional less its maintenance margin. */
    private BigDecimal computeNetValue(long priceTicks, long lots) {
        BigDecimal value = market.getParameters()
                .toPrice(priceTicks)
                .multiply(market.getParameters().toQuantity(lots));
        BigDecimal notional = value.abs();
        Bracket bracket = brackets.getFirst();
        for (Bracket candidate : brackets) {
            bracket = candidate.floor().compareTo(notional) <= 0 ? candidate : bracket;
        }
        return value.subtract(notional.multiply(bracket.ratio())).add(bracket.deduction());
    }
}
