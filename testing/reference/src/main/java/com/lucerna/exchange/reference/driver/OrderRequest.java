package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.sbe.OrderFlagsDecoder;
import com.lucerna.exchange.protocol.sbe.OrderFlagsEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderEncoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderEncoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;

/** The fields of {@code PlaceOrder}, {@code PlaceConditionalOrder} and {@code PlaceStopOrder}. The default is a GTC limit order. */
public final class OrderRequest {
    public int marketId;
    public Side side;
    public long priceTicks;
    public long quantityLots;
    public TimeInForce timeInForce = TimeInForce.GTC;
    public SelfTradeMode selfTrade = SelfTradeMode.CANCEL_MAKER;
    public boolean isPostOnly;
    public boolean isReduceOnly;
    public boolean isMarket;
    public TriggerKind triggerKind = TriggerKind.NONE;
    public long triggerPriceTicks;
    public long expireTimeMs;
    public String clientOrderId = "";

    /** Whether it is a {@code PlaceStopOrder}, which the next five fields need. */
    public boolean isStop;

    public boolean followsLastPrice;
    public boolean isPriceProtected;
    public boolean endsWithPosition;
    public boolean closesPosition;
    public int callbackPpm;

    public OrderRequest(int marketId, Side side, long quantityLots, long priceTicks) {
        this.marketId = marketId;
        this.side = side;
        this.quantityLots = quantityLots;
        this.priceTicks = priceTicks;
    }

    public static OrderRequest decodeCommand(PlaceOrderDecoder command) {
        return new OrderRequest(command.marketId(), command.side(), command.quantityLots(), command.priceTicks())
                .setOptions(command.timeInForce(), command.selfTrade(), command.flags(), command.clientOrderId());
    }

    public static OrderRequest decodeCommand(PlaceConditionalOrderDecoder command) {
        var request =
                new OrderRequest(command.marketId(), command.side(), command.quantityLots(), command.priceTicks());
        request.triggerKind = command.triggerKind();
        request.triggerPriceTicks = command.triggerPriceTicks();
        request.expireTimeMs = command.expireTimeMs();
        return request.setOptions(command.timeInForce(), command.selfTrade(), command.flags(), command.clientOrderId());
    }

    public static OrderRequest decodeCommand(PlaceStopOrderDecoder command) {
        var request =
                new OrderRequest(command.marketId(), command.side(), command.quantityLots(), command.priceTicks());
        request.triggerKind = command.triggerKind();
        request.triggerPriceTicks = command.triggerPriceTicks();
        request.expireTimeMs = command.expireTimeMs();
        request.isStop = true;
        request.followsLastPrice = command.stopFlags().lastPrice();
        request.isPriceProtected = command.stopFlags().priceProtect();
        request.endsWithPosition = command.stopFlags().endsWithPosition();
        request.closesPosition = command.stopFlags().closePosition();
        request.callbackPpm = command.callbackPpm();
        return request.setOptions(command.timeInForce(), command.selfTrade(), command.flags(), command.clientOrderId());
    }

    private OrderRequest setOptions(
            TimeInForce timeInForce, SelfTradeMode selfTrade, OrderFlagsDecoder flags, String clientOrderId) {
        this.timeInForce = timeInForce;
        this.selfTrade = selfTrade;
        this.isPostOnly = flags.postOnly();
        this.isReduceOnly = flags.reduceOnly();
        this.isMarket = flags.market();
        this.clientOrderId = clientOrderId;
        return this;
    }

    /** Returns the shortest of the three messages that has the fields in use. */
    public EncodedMessage encodeCommand() {
        if (isStop) {
            return EncodedMessage.encodeMessage(new PlaceStopOrderEncoder(), command -> {
                command.stopFlags()
                        .lastPrice(followsLastPrice)
                        .priceProtect(isPriceProtected)
                        .endsWithPosition(endsWithPosition)
                        .closePosition(closesPosition);
                encodeFlags(command.marketId(marketId)
                        .side(side)
                        .timeInForce(timeInForce)
                        .selfTrade(selfTrade)
                        .priceTicks(priceTicks)
                        .quantityLots(quantityLots)
                        .triggerKind(triggerKind)
                        .triggerPriceTicks(triggerPriceTicks)
                        .expireTimeMs(expireTimeMs)
                        .callbackPpm(callbackPpm)
                        .clientOrderId(clientOrderId)
                        .flags());
            });
        }
        if (triggerKind == TriggerKind.NONE && triggerPriceTicks == 0 && expireTimeMs == 0) {
            return EncodedMessage.encodeMessage(
                    new PlaceOrderEncoder(),
                    command -> encodeFlags(command.marketId(marketId)
                            .side(side)
                            .timeInForce(timeInForce)
                            .selfTrade(selfTrade)
                            .priceTicks(priceTicks)
                            .quantityLots(quantityLots)
                            .clientOrderId(clientOrderId)
                            .flags()));
        }
        return EncodedMessage.encodeMessage(
                new PlaceConditionalOrderEncoder(),
                command -> encodeFlags(command.marketId(marketId)
                        .side(side)
                        .timeInForce(timeInForce)
                        .selfTrade(selfTrade)
                        .priceTicks(priceTicks)
                        .quantityLots(quantityLots)
                        .triggerKind(triggerKind)
                        .triggerPriceTicks(triggerPriceTicks)
                        .expireTimeMs(expireTimeMs)
                        .clientOrderId(clientOrderId)
                        .flags()));
    }

    private void encodeFlags(OrderFlagsEncoder flags) {
        flags.postOnly(isPostOnly).reduceOnly(isReduceOnly).market(isMarket);
    }
}
