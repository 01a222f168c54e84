package com.lucerna.exchange.webapi.order;

import com.lucerna.exchange.client.OrderRequest;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.StopOptions;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.webapi.account.OrderFormat;
import com.lucerna.exchange.webapi.call.ApiException;
import com.lucerna.exchange.webapi.call.Parameters;
import com.lucerna.exchange.webapi.market.Market;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads a new order from the parameters of a call, as an {@link OrderState} without an id or a status. */
final class OrderParser {
    /** The names that differ between {@code order} and {@code algoOrder}. */
    record Dialect(String clientIdName, String triggerPriceName, String activationPriceName, Set<String> names) {
        static final Dialect ORDER = new Dialect("newClientOrderId", "stopPrice", "activationPrice");
        static final Dialect ALGO_ORDER = new Dialect("clientAlgoId", "triggerPrice", "activatePrice");

        private Dialect(String clientIdName, String triggerPriceName, String activationPriceName) {
            this(
                    clientIdName,
                    triggerPriceName,
                    activationPriceName,
                    Stream.concat(
                                    CcxtParameters.NAMES.stream(),
                                    Stream.of(
                                            clientIdName,
                                            triggerPriceName,
                                            activationPriceName,
                                            "callbackRate",
                                            "algoType",
                                            "symbol",
                                            "side",
                                            "positionSide",
                                            "type",
                                            "timeInForce",
                                            "quantity",
                                            "price",
                                            "reduceOnly",
                                            "newOrderRespType",
                                            "goodTillDate",
                                            "selfTradePreventionMode",
                                            "workingType",
                                            "closePosition",
                                            "priceProtect",
                                            "priceMatch"))
                            .collect(Collectors.toUnmodifiableSet()));
        }
    }

    private record OrderType(boolean isMarket, boolean hasTrigger, boolean isTakeProfit, boolean isTrailing) {
        OrderType(boolean isMarket, boolean hasTrigger, boolean isTakeProfit) {
            this(isMarket, hasTrigger, isTakeProfit, false);
        }
    }

    private static final Map<String, OrderType> TYPES = Map.of(
            "LIMIT",
            new OrderType(false, false, false),
            "MARKET",
            new OrderType(true, false, false),
            "STOP",
            new OrderType(false, true, false),
            "STOP_MARKET",
            new OrderType(true, true, false),
            "TAKE_PROFIT",
            new OrderType(false, true, true),
            "TAKE_PROFIT_MARKET",
            new OrderType(true, true, true),
            "TRAILING_STOP_MARKET",
            new OrderType(true, true, false, true));

    /** The parameters of which only one value is supported. */
    private static final Map<String, String> FIXED_VALUES =
            Map.of("algoType", "CONDITIONAL", "positionSide", "BOTH", "priceMatch", "NONE");

    /** PO is CCXT's name. */
    private static final Set<String> POST_ONLY_NAMES = Set.of("GTX", "PO");

    private static final Map<String, Side> SIDES = Map.of("BUY", Side.BUY, "SELL", Side.SELL);
    private static final Map<String, TimeInForce> TIMES_IN_FORCE = Map.of(
            "GTC",
            TimeInForce.GTC,
            "GTX",
            TimeInForce.GTC,
            "PO",
            TimeInForce.GTC,
            "IOC",
            TimeInForce.IOC,
            "FOK",
            TimeInForce.FOK,
            "GTD",
            TimeInForce.GTD);
    private static final Map<String, SelfTradeMode> SELF_TRADE_MODES = Map.of(
            "EXPIRE_MAKER",
            SelfTradeMode.CANCEL_MAKER,
            "EXPIRE_TAKER",
            SelfTradeMode.CANCEL_TAKER,
            "EXPIRE_BOTH",
            SelfTradeMode.CANCEL_BOTH);

    private OrderParser() {}

    static OrderState parseOrder(Parameters parameters, Dialect dialect, Market market, String clientOrderId) {
        parameters.checkNames(dialect.names());
        FIXED_VALUES.forEach((name, value) -> {
            if (parameters.has(name)) {
                parameters.getChoice(name, "", Map.of(value, true));
            }
        });
        OrderType type = parameters.getChoice("type", "", TYPES);
        Side side = parameters.getChoice("side", "", SIDES);
        StopOptions stop = parseStopOptions(parameters, type);
        String defaultTimeInForce = type.isMarket() ? "IOC" : "GTC";
        TimeInForce timeInForce = isTied(parameters)
                ? TimeInForce.valueOf(defaultTimeInForce)
                : parameters.getChoice("timeInForce", defaultTimeInForce, TIMES_IN_FORCE);
        if (!type.hasTrigger() && dialect.equals(Dialect.ALGO_ORDER)) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER, "type=" + parameters.getText("type") + " is not conditional.");
        }
        checkUsed(parameters, dialect.triggerPriceName(), type.hasTrigger() && !type.isTrailing());
        checkUsed(parameters, dialect.activationPriceName(), type.isTrailing());
        checkUsed(parameters, "callbackRate", type.isTrailing());
        checkUsed(parameters, "quantity", !stop.closesPosition());
        String triggerName = type.isTrailing() ? dialect.activationPriceName() : dialect.triggerPriceName();
        checkUsed(parameters, "price", !type.isMarket());
        checkUsed(parameters, "goodTillDate", timeInForce == TimeInForce.GTD);
        var order = new OrderState(
                0,
                clientOrderId,
                market.getId(),
                side,
                timeInForce,
                POST_ONLY_NAMES.contains(parameters.getText("timeInForce", "").toUpperCase(Locale.ROOT)),
                parameters.getFlag("reduceOnly") || stop.endsWithPosition(),
                type.isMarket(),
                OrderStatus.NONE,
                type.isMarket() ? 0 : market.getParameters().toTicks(parameters.getDecimal("price")),
                stop.closesPosition() ? 0 : market.getParameters().toLots(parameters.getDecimal("quantity")),
                0,
                0,
                type.hasTrigger() && (!type.isTrailing() || parameters.has(triggerName))
                        ? market.getParameters().toTicks(parameters.getDecimal(triggerName))
                        : 0,
                timeInForce == TimeInForce.GTD ? parameters.getLong("goodTillDate") : 0,
                0,
                0,
                OrderReason.PLACED,
                0,
                parameters.getChoice("selfTradePreventionMode", "EXPIRE_MAKER", SELF_TRADE_MODES),
                type.hasTrigger() ? OrderFormat.selectTriggerKind(side, type.isTakeProfit()) : TriggerKind.NONE,
                false,
                stop,
                0);
        CcxtParameters.checkTranslations(parameters, dialect, market, order);
        return order;
    }

    private static boolean isTied(Parameters parameters) {
        return parameters.getText("timeInForce", "").equalsIgnoreCase("GTE_GTC");
    }

    /** Clients send {@code workingType} and {@code priceProtect} with any order, and they change nothing without a trigger. */
    private static StopOptions parseStopOptions(Parameters parameters, OrderType type) {
        boolean closesPosition = parameters.getFlag("closePosition");
        if ((closesPosition && !(type.hasTrigger() && type.isMarket())) || (isTied(parameters) && !type.hasTrigger())) {
            throw new ApiException(
                    ApiException.BAD_PARAMETER,
                    "closePosition needs a conditional market order, and timeInForce=GTE_GTC a conditional order.");
        }
        var options = new StopOptions(
                parameters.getChoice("workingType", "MARK_PRICE", Map.of("MARK_PRICE", false, "CONTRACT_PRICE", true)),
                parameters.getFlag("priceProtect"),
                closesPosition || isTied(parameters),
                closesPosition,
                type.isTrailing()
                        ? StopOptions.toCallbackPpm("callbackRate", parameters.getDecimal("callbackRate"))
                        : 0);
        return type.hasTrigger() ? options : StopOptions.NONE;
    }

    /** Refuses a limit that this kind of order would not observe. */
    private static void checkUsed(Parameters parameters, String name, boolean isUsed) {
        if (!isUsed && parameters.has(name) && parameters.getDecimal(name).signum() != 0) {
            throw new ApiException(
                    ApiException.UNREAD_PARAMETER,
                    "The parameter " + name + " does not apply to this type and timeInForce.");
        }
    }

    static OrderRequest toRequest(OrderState order) {
        OrderRequest request = order.isMarket()
                ? new OrderRequest().setMarket(order.marketId(), order.side(), order.quantityLots())
                : new OrderRequest().setLimit(order.marketId(), order.side(), order.priceTicks(), order.quantityLots());
        return request.setExpireTimeMs(order.expireTimeMs())
                .setTimeInForce(order.timeInForce())
                .setTrigger(order.triggerKind(), order.triggerPriceTicks())
                .setStopOptions(order.stopOptions())
                .setPostOnly(order.isPostOnly())
                .setReduceOnly(order.isReduceOnly())
                .setSelfTradeMode(order.selfTradeMode())
                .setClientOrderId(order.clientOrderId());
    }
}
