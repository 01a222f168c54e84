package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.PRICE_TICKS;
import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.lucerna.exchange.client.Commands;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.launcher.Waits;
import com.lucerna.exchange.protocol.sbe.FillKind;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.List;

/** A long position and a stop order, both of which a fall of the index must sell into one bid, exactly once. */
record PriceCrash(int longAccountId, long stopOrderId) {
    static final int MARKET_ID = 2;
    static final long CRASH_TICKS = 85_000;

    /** Just above the initial margin and the fee. The equity at {@link #CRASH_TICKS} is negative, so no grace period applies. */
    static final long LONG_DEPOSIT = 102_000_000;

    private static final long LONG_LOTS = 1_000;
    private static final long STOP_LOTS = 7;

    /** Above the bankruptcy price, so that the liquidation leaves no deficit. */
    private static final long BID_TICKS = 96_000;

    /** Opens the position and places the orders, at the index {@link TestExchange#PRICE_TICKS}. */
    static PriceCrash prepareCrash(ExchangeClient maker, ExchangeClient longTrader, ExchangeClient stopTrader) {
        placeOrder(maker, new OrderRequest().setLimit(MARKET_ID, Side.SELL, PRICE_TICKS, LONG_LOTS));
        placeOrder(longTrader, new OrderRequest().setLimit(MARKET_ID, Side.BUY, PRICE_TICKS, LONG_LOTS));
        placeOrder(maker, new OrderRequest().setLimit(MARKET_ID, Side.BUY, BID_TICKS, LONG_LOTS + STOP_LOTS));
        OrderRequest stop = new OrderRequest()
                .setMarket(MARKET_ID, Side.SELL, STOP_LOTS)
                .setTrigger(TriggerKind.MARK_AT_OR_BELOW, CRASH_TICKS);
        return new PriceCrash(longTrader.getAccount().accountId(), placeOrder(stopTrader, stop));
    }

    static long placeOrder(ExchangeClient client, OrderRequest order) {
        var result = client.placeOrder(order);
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return result.orderId();
    }

    static void reportIndex(ExchangeClient oracle, long priceTicks) {
        assertThat(oracle.execute(new Commands().reportPrices(new int[] {MARKET_ID}, new long[] {priceTicks}))
                        .code())
                .isEqualTo(ResultCode.OK);
    }

    /** Waits until the bid is taken, checks both sales, and returns the stop's fill and then the liquidation's. */
    List<AccountEvent.Fill> checkSales(ExchangeClient maker, AccountRecorder longAccount, AccountRecorder stopAccount) {
        Waits.waitUntil(
                "the stop and the liquidation have taken the bid",
                TIMEOUT,
                () -> maker.getOpenOrders(MARKET_ID).isEmpty());
        List<AccountEvent.Fill> longFills = longAccount.readEvents(AccountEvent.Fill.class);
        assertThat(longFills)
                .extracting(AccountEvent.Fill::kind, AccountEvent.Fill::priceTicks, AccountEvent.Fill::positionLots)
                .containsExactly(
                        tuple(FillKind.TAKER, PRICE_TICKS, LONG_LOTS), tuple(FillKind.LIQUIDATION, BID_TICKS, 0L));
        List<AccountEvent.Fill> stopFills = stopAccount.readEvents(AccountEvent.Fill.class).stream()
                .filter(fill -> fill.orderId() == stopOrderId)
                .toList();
        assertThat(stopFills)
                .extracting(AccountEvent.Fill::priceTicks, AccountEvent.Fill::lots)
                .containsExactly(tuple(BID_TICKS, STOP_LOTS));
        return List.of(stopFills.getFirst(), longFills.getLast());
    }
}
