package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Set;

/** Over WebSocket, CCXT sends its own parameters beside their translation. Each is accepted if the order observes it. */
final class CcxtParameters {
    static final Set<String> NAMES = Set.of(
            "clientOrderId",
            "postOnly",
            "marginMode",
            "hedged",
            "selfTradePrevention",
            "stopPrice",
            "triggerPrice",
            "stopLossPrice",
            "takeProfitPrice",
            "trailingPercent",
            "trailingTriggerPrice");

    private CcxtParameters() {}

    static void checkTranslations(Parameters parameters, OrderParser.Dialect dialect, Market market, OrderState order) {
        // As over REST, where CCXT omits this parameter, the market's setting decides.
        parameters.getChoice("marginMode", "CROSS", Map.of("CROSS", true, "ISOLATED", true));
        parameters.getChoice("hedged", "FALSE", Map.of("FALSE", true));
        checkObserved(
                parameters,
                "clientOrderId",
                parameters.getText("clientOrderId", "").equals(order.clientOrderId()));
        if (parameters.has("trailingPercent")) {
            checkObserved(
                    parameters,
                    "trailingPercent",
                    parameters
                                    .getDecimal("trailingPercent")
                                    .compareTo(order.stopOptions().getCallbackPercent())
                            == 0);
        }
        checkObserved(parameters, "postOnly", !parameters.getFlag("postOnly") || order.isPostOnly());
        checkObserved(
                parameters,
                "selfTradePrevention",
                parameters
                        .getText("selfTradePrevention", "")
                        .equalsIgnoreCase(parameters.getText("selfTradePreventionMode", "")));
        for (String name :
                Set.of("stopPrice", "triggerPrice", "stopLossPrice", "takeProfitPrice", "trailingTriggerPrice")) {
            if (!name.equals(dialect.triggerPriceName()) && parameters.has(name)) {
                checkObserved(parameters, name, isTriggerObserved(name, parameters.getDecimal(name), market, order));
            }
        }
    }

    /** The translation of a price is rounded to a tick. */
    private static boolean isTriggerObserved(String name, BigDecimal price, Market market, OrderState order) {
        boolean hasExpectedKind = switch (name) {
            case "stopLossPrice", "takeProfitPrice" ->
                order.triggerKind() == OrderFormat.selectTriggerKind(order.side(), name.equals("takeProfitPrice"));
            case "trailingTriggerPrice" -> order.stopOptions().isTrailing();
            default -> order.triggerKind() != TriggerKind.NONE;
        };
        return hasExpectedKind
                && price.compareTo(market.getParameters().toPrice(order.triggerPriceTicks() - 1)) > 0
                && price.compareTo(market.getParameters().toPrice(order.triggerPriceTicks() + 1)) < 0;
    }

    private static void checkObserved(Parameters parameters, String name, boolean isObserved) {
        if (parameters.has(name) && !isObserved) {
            throw new ApiException(
                    ApiException.UNREAD_PARAMETER,
                    "The parameter " + name + " is not supported, or contradicts the order's other parameters.");
        }
    }
}
