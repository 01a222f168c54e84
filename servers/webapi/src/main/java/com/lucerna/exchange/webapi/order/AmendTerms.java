package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.MarketParameters;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The new price and quantity of an amend, and the terms that it expects of the order. */
record AmendTerms(long priceTicks, long quantityLots, Market market, Side side, long triggerPriceTicks) {
    /** CCXT sends the caller's name of the client order id beside its translation. {@code modifyId} is only a label. */
    private static final Set<String> NAMES = Set.of(
            "symbol",
            "side",
            "price",
            "quantity",
            "priceMatch",
            "stopPrice",
            "orderId",
            "origClientOrderId",
            "clientOrderId",
            "newClientOrderId",
            "modifyId",
            "newOrderRespType",
            "postOnly",
            "reduceOnly");

    static AmendTerms parseTerms(Parameters parameters, Market market) {
        parameters.checkNames(NAMES);
        for (String flagName : List.of("postOnly", "reduceOnly")) {
            if (parameters.has(flagName)) {
                throw new ApiException(
                        ApiException.UNREAD_PARAMETER, "An amend keeps the order's " + flagName + "; omit it.");
            }
        }
        for (String idName : List.of("clientOrderId", "newClientOrderId")) {
            if (parameters.has(idName)
                    && !parameters.getText(idName).equals(parameters.getText("origClientOrderId", ""))) {
                throw new ApiException(
                        ApiException.UNREAD_PARAMETER,
                        "An amend cannot change the client order id; omit " + idName + ".");
            }
        }
        MarketParameters units = market.getParameters();
        long priceTicks = units.toTicks(parameters.getDecimal("price"));
        long quantityLots = units.toLots(parameters.getDecimal("quantity"));
        String sideName = parameters.getText("side");
        Side side = sideName.equalsIgnoreCase(Side.BUY.name()) ? Side.BUY : Side.SELL;
        if (priceTicks <= 0 || quantityLots <= 0 || !sideName.equalsIgnoreCase(side.name())) {
            throw createTermsError();
        }
        parameters.getChoice("priceMatch", "NONE", Map.of("NONE", true));
        if (!parameters.has("stopPrice")) {
            return new AmendTerms(priceTicks, quantityLots, market, side, Limits.ANY_TRIGGER_PRICE);
        }
        long triggerPriceTicks = units.toTicks(parameters.getDecimal("stopPrice"));
        if (triggerPriceTicks < 0) {
            throw createTriggerError();
        }
        return new AmendTerms(priceTicks, quantityLots, market, side, triggerPriceTicks);
    }

    boolean hasMarketOf(OrderState order) {
        return order.marketId() == market.getId();
    }

    /** Throws unless {@code order} has the expected side and trigger. */
    void checkOrder(OrderState order) {
        if (order.side() != side) {
            throw createTermsError();
        }
        if (triggerPriceTicks != Limits.ANY_TRIGGER_PRICE && triggerPriceTicks != order.triggerPriceTicks()) {
            throw createTriggerError();
        }
    }

    private static ApiException createTermsError() {
        return new ApiException(
                ApiException.BAD_PARAMETER, "price and quantity must be positive, and side must be that of the order.");
    }

    private static ApiException createTriggerError() {
        return new ApiException(ApiException.UNREAD_PARAMETER, "An amend cannot change stopPrice.");
    }
}
