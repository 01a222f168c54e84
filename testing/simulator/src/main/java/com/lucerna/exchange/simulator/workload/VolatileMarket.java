package com.lucerna.exchange.simulator.workload;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.Ladder;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.QuoteProtection;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.SideFilter;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.List;
import java.util.random.RandomGenerator;

/** A market whose price gaps by more than the margin of an isolated position, and its commands of rules version 5. */
final class VolatileMarket {
    static final int MARKET_ID = 2;

    private static final int GROUP_COUNT = 2;
    private static final long MAX_DEVIATION_TICKS = 1_200;
    private static final List<StopOptions> STOP_OPTIONS = List.of(
            StopOptions.NONE,
            StopOptions.NONE.withLastPrice(),
            StopOptions.NONE.withPriceProtection(),
            StopOptions.NONE.withEndAtClose(),
            StopOptions.NONE.withCallbackPpm(10_000));

    private final RandomGenerator random;
    private long midPriceTicks = Trader.MID_PRICE_TICKS;

    VolatileMarket(RandomGenerator random) {
        this.random = random;
    }

    long getMidPriceTicks() {
        return midPriceTicks;
    }

    void drawGap() {
        midPriceTicks = Trader.MID_PRICE_TICKS + random.nextLong(-MAX_DEVIATION_TICKS, MAX_DEVIATION_TICKS);
    }

    OrderRequest drawStopOrder() {
        boolean isBuy = random.nextBoolean();
        StopOptions options = STOP_OPTIONS.get(random.nextInt(STOP_OPTIONS.size()));
        long triggerTicks = midPriceTicks + (isBuy ? 1 : -1) * random.nextLong(1, 500);
        return new OrderRequest()
                .setMarket(MARKET_ID, isBuy ? Side.BUY : Side.SELL, random.nextLong(1, 10))
                .setReduceOnly(options.endsWithPosition())
                .setTrigger(
                        isBuy == options.isTrailing() ? TriggerKind.MARK_AT_OR_BELOW : TriggerKind.MARK_AT_OR_ABOVE,
                        options.isTrailing() ? 0 : triggerTicks)
                .setStopOptions(options);
    }

    /** Adds a mass quote of one level, which takes one order id as an order does. */
    void addQuote(Commands commands) {
        long distanceTicks = random.nextLong(1, 9);
        long lots = random.nextLong(1, 10);
        commands.replaceQuotes(
                MARKET_ID,
                random.nextInt(GROUP_COUNT),
                random.nextBoolean()
                        ? new Ladder().addBid(midPriceTicks - distanceTicks, lots)
                        : new Ladder().addAsk(midPriceTicks + distanceTicks, lots));
    }

    /** Adds one command that takes no order id. */
    void addControl(Commands commands) {
        int groupId = random.nextInt(GROUP_COUNT);
        switch (random.nextInt(7)) {
            case 0 -> commands.setQuoteProtection(groupId, new QuoteProtection(1_000, 200, 500_000_000, 0));
            case 1 -> commands.resetQuoteProtection(groupId);
            case 2 -> commands.setLeverage(MARKET_ID, random.nextInt(5, 11));
            case 3 -> commands.adjustMargin(MARKET_ID, random.nextLong(-10_000_000, 10_000_000), "");
            case 4 -> commands.cancelAllOrdersSparingStops(MARKET_ID, SideFilter.BOTH);
            case 5 -> commands.setDeadManSwitchSparingStops(MARKET_ID, 1_000);
            default -> commands.setDisconnectScope(DisconnectScope.SESSION, random.nextBoolean());
        }
    }
}
