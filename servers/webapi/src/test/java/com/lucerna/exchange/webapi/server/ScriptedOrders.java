package com.lucerna.exchange.webapi.server;

import static com.lucerna.exchange.protocol.Messages.wrapDecoder;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.ResultEncoder;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyDecoder;
import com.lucerna.exchange.protocol.sbe.WithdrawOnceDecoder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;

/** One account's buy orders of one lot, which never trade. Order ids count from 1. */
final class ScriptedOrders {
    static final int CREATED_KEY_ID = Limits.FIRST_ENGINE_ID;

    static final class Order {
        long orderId;
        int marketId;
        String clientOrderId;
        long priceTicks;
        long triggerPriceTicks;
        long filledLots;
        long createTimeMs;
        long updateTimeMs;
        OrderStatus status;

        /** Whether the engine still has the request, and so compares a duplicate with it. */
        boolean hasRequest = true;
    }

    /** Each command that took effect, as its verb and the order's client order id. */
    final List<String> effects = new CopyOnWriteArrayList<>();

    /** The nonce of each owner request that executed. */
    final List<Long> ownerNonces = new CopyOnWriteArrayList<>();

    final Map<Long, Long> lastOrderIdsByCallId = new ConcurrentHashMap<>();

    /** Whether a dry run of {@code MassCancelOnce} is recorded, but its result does not let the call continue. */
    volatile boolean isDryRunResultDiscarded;

    volatile long logTimeMs;
    volatile boolean rejectsAmendOfStop;
    volatile int rulesVersion = 6;
    volatile int listenKeyGeneration;
    volatile long listenKeyExpiryMs = Limits.LISTEN_KEY_LIFETIME_MS;
    volatile boolean hasTradeScope = true;
    volatile Runnable queryListener = () -> {};

    private final List<Order> orders = new CopyOnWriteArrayList<>();

    /** Adds an open order, as a request through another gateway does. */
    Order addOrder(int marketId, String clientOrderId, long priceTicks, long triggerPriceTicks) {
        var order = new Order();
        order.orderId = orders.size() + 1L;
        order.marketId = marketId;
        order.clientOrderId = clientOrderId;
        order.priceTicks = priceTicks;
        order.triggerPriceTicks = triggerPriceTicks;
        order.status = triggerPriceTicks == 0 ? OrderStatus.OPEN : OrderStatus.UNTRIGGERED;
        orders.add(order);
        return order;
    }

    void executeCommand(DirectBuffer frame, int offset, ResultEncoder result) {
        result.code(ResultCode.OK)
                .status(OrderStatus.NONE)
                .orderId(0)
                .filledLots(0)
                .value(0)
                .timeMs(1);
        if (!hasTradeScope) {
            result.code(ResultCode.NOT_PERMITTED);
            return;
        }
        switch (Messages.getTemplateId(frame, offset)) {
            case UpdateListenKeyDecoder.TEMPLATE_ID ->
                updateListenKey(
                        wrapDecoder(new UpdateListenKeyDecoder(), frame, offset).action(), result);
            case PlaceOrderDecoder.TEMPLATE_ID -> {
                var place = wrapDecoder(new PlaceOrderDecoder(), frame, offset);
                placeOrder(place.marketId(), place.clientOrderId(), place.priceTicks(), 0, result);
            }
            case PlaceConditionalOrderDecoder.TEMPLATE_ID -> {
                var place = wrapDecoder(new PlaceConditionalOrderDecoder(), frame, offset);
                placeOrder(
                        place.marketId(), place.clientOrderId(), place.priceTicks(), place.triggerPriceTicks(), result);
            }
            case CancelOrderDecoder.TEMPLATE_ID -> {
                var cancel = wrapDecoder(new CancelOrderDecoder(), frame, offset);
                changeOrder(cancel.orderId(), cancel.clientOrderId(), "cancel", OrderStatus.CANCELLED, result);
            }
            case AmendOrderDecoder.TEMPLATE_ID -> {
                var amend = wrapDecoder(new AmendOrderDecoder(), frame, offset);
                changeOrder(amend.orderId(), amend.clientOrderId(), "amend", OrderStatus.OPEN, result);
            }
            case CancelMatchingOrderDecoder.TEMPLATE_ID -> {
                var cancel = wrapDecoder(new CancelMatchingOrderDecoder(), frame, offset);
                String clientOrderId = cancel.clientOrderId();
                Predicate<Order> isMatch = order -> (cancel.marketId() == 0 || cancel.marketId() == order.marketId)
                        && (cancel.requiresTrigger() == Flag.NO || order.triggerPriceTicks != 0);
                if (checkMatch(cancel.orderId(), clientOrderId, isMatch, result)) {
                    changeOrder(cancel.orderId(), clientOrderId, "cancel", OrderStatus.CANCELLED, result);
                }
            }
            case AmendMatchingOrderDecoder.TEMPLATE_ID -> {
                var amend = wrapDecoder(new AmendMatchingOrderDecoder(), frame, offset);
                String clientOrderId = amend.clientOrderId();
                Predicate<Order> isMatch = order -> amend.marketId() == order.marketId
                        && amend.side() == Side.BUY
                        && (amend.triggerPriceTicks() == -1 || amend.triggerPriceTicks() == order.triggerPriceTicks);
                if (checkMatch(amend.orderId(), clientOrderId, isMatch, result)) {
                    changeOrder(amend.orderId(), clientOrderId, "amend", OrderStatus.OPEN, result);
                }
            }
            case OwnerRequestDecoder.TEMPLATE_ID -> {
                ownerNonces.add(
                        wrapDecoder(new OwnerRequestDecoder(), frame, offset).nonce());
                result.value(CREATED_KEY_ID);
            }
            case WithdrawOnceDecoder.TEMPLATE_ID -> {
                String clientId =
                        wrapDecoder(new WithdrawOnceDecoder(), frame, offset).clientTransferId();

                effects.add("withdraw " + clientId);
            }
            case MassCancelOnceDecoder.TEMPLATE_ID ->
                cancelOnce(wrapDecoder(new MassCancelOnceDecoder(), frame, offset), result);
            default -> effects.add("cancel all");
        }
    }

    private void updateListenKey(ListenKeyAction action, ResultEncoder result) {
        effects.add(action + " listen key");
        boolean isValid = logTimeMs < listenKeyExpiryMs;
        if (action == ListenKeyAction.DELETE
                ? isValid
                : action == ListenKeyAction.CREATE && !isValid && listenKeyExpiryMs != 0) {
            int nextGeneration = listenKeyGeneration + 1;
            listenKeyGeneration = nextGeneration;
            listenKeyExpiryMs = 0;
        }
        if (action == ListenKeyAction.CREATE || (action == ListenKeyAction.RENEW && isValid)) {
            listenKeyExpiryMs = logTimeMs + Limits.LISTEN_KEY_LIFETIME_MS;
        }
        result.orderId(listenKeyGeneration).value(Math.max(0, listenKeyExpiryMs - logTimeMs));
    }

    private void cancelOnce(MassCancelOnceDecoder command, ResultEncoder result) {

        List<Order> open = orders.stream()
                .filter(order -> order.status != OrderStatus.CANCELLED && order.marketId == command.marketId())
                .toList();
        result.value(open.size());
        Long lastOrderId = lastOrderIdsByCallId.putIfAbsent(command.callId(), (long) orders.size());
        if (lastOrderId != null && logTimeMs > command.repeatDeadlineMs()) {
            result.code(ResultCode.ALREADY_EXISTS).orderId(lastOrderId);
        } else if (command.isDryRun() == Flag.YES && isDryRunResultDiscarded) {
            result.code(ResultCode.RESULT_DISCARDED);
        } else if (command.isDryRun() == Flag.NO) {
            open.forEach(order -> changeOrder(order.orderId, "", "cancel", OrderStatus.CANCELLED, result));
        }
    }

    /** Sets the code of {@code result}, and returns whether the matching command goes on. */
    private boolean checkMatch(long orderId, String clientOrderId, Predicate<Order> isMatch, ResultEncoder result) {
        boolean isMismatch = findOrder(orderId, clientOrderId)
                .filter(order -> order.status != OrderStatus.CANCELLED && !isMatch.test(order))
                .isPresent();
        ResultCode code = isMismatch ? ResultCode.INVALID_PARAMETER : ResultCode.OK;
        result.code(code);
        return code == ResultCode.OK;
    }

    private void placeOrder(
            int marketId, String clientOrderId, long priceTicks, long triggerPriceTicks, ResultEncoder result) {
        Optional<Order> known = findOrder(0, clientOrderId);
        if (known.isPresent()) {
            boolean isEqual = known.get().marketId == marketId
                    && known.get().priceTicks == priceTicks
                    && known.get().triggerPriceTicks == triggerPriceTicks;
            result.isRetry(!known.get().hasRequest ? Flag.NULL_VAL : isEqual ? Flag.YES : Flag.NO);
            describeOrder(known.get(), result.code(ResultCode.DUPLICATE_CLIENT_ORDER_ID));
        } else {
            effects.add("place " + clientOrderId);
            describeOrder(addOrder(marketId, clientOrderId, priceTicks, triggerPriceTicks), result);
        }
    }

    private void changeOrder(
            long orderId, String clientOrderId, String verb, OrderStatus status, ResultEncoder result) {
        Optional<Order> open = findOrder(orderId, clientOrderId).filter(order -> order.status != OrderStatus.CANCELLED);
        if (open.isEmpty()) {
            result.code(ResultCode.ORDER_NOT_OPEN);
            return;
        }
        if (rejectsAmendOfStop && verb.equals("amend") && open.get().status == OrderStatus.UNTRIGGERED) {
            result.code(ResultCode.INVALID_TRIGGER);
            return;
        }
        effects.add(verb + " " + open.get().clientOrderId);
        open.get().status = status;
        describeOrder(open.get(), result);
    }

    Order getOrder(long orderId) {
        return findOrder(orderId, "").orElseThrow();
    }

    private static void describeOrder(Order order, ResultEncoder result) {
        result.orderId(order.orderId)
                .filledLots(order.filledLots)
                .status(order.status)
                .remainingLots(order.status == OrderStatus.CANCELLED ? 0 : 1);
    }

    private Optional<Order> findOrder(long orderId, String clientOrderId) {
        return orders.stream()
                .filter(order -> orderId == 0 ? order.clientOrderId.equals(clientOrderId) : order.orderId == orderId)
                .findFirst();
    }

    OrdersReplyEncoder answerQuery(DirectBuffer frame, int offset, MessageWriter writer) {
        queryListener.run();
        List<Order> selected = orders.stream()
                .filter(order -> order.status != OrderStatus.CANCELLED)
                .toList();
        if (Messages.getTemplateId(frame, offset) == OrderQueryDecoder.TEMPLATE_ID) {
            var query = wrapDecoder(new OrderQueryDecoder(), frame, offset);
            selected =
                    findOrder(query.orderId(), query.clientOrderId()).stream().toList();
        } else {
            boolean selectsStops = Messages.getTemplateId(frame, offset) == StopsQueryDecoder.TEMPLATE_ID;
            int marketId = selectsStops
                    ? wrapDecoder(new StopsQueryDecoder(), frame, offset).marketId()
                    : wrapDecoder(new OrdersQueryDecoder(), frame, offset).marketId();
            selected = selected.stream()
                    .filter(order -> !selectsStops || order.triggerPriceTicks != 0)
                    .filter(order -> marketId == 0 || order.marketId == marketId)
                    .toList();
        }
        OrdersReplyEncoder reply = writer.begin(new OrdersReplyEncoder());
        OrdersReplyEncoder.OrdersEncoder rows = reply.ordersCount(selected.size());
        for (Order order : selected) {
            rows.next().flags().clear();
            rows.orderId(order.orderId)
                    .marketId(order.marketId)
                    .side(Side.BUY)
                    .timeInForce(TimeInForce.GTC)
                    .status(order.status)
                    .priceTicks(order.priceTicks)
                    .quantityLots(1)
                    .filledLots(0)
                    .filledNotional(0)
                    .triggerPriceTicks(order.triggerPriceTicks)
                    .expireTimeMs(0)
                    .createTimeMs(order.createTimeMs)
                    .updateTimeMs(order.updateTimeMs)
                    .requestedLots(0)
                    .reason(order.status == OrderStatus.CANCELLED ? OrderReason.CANCEL_REQUESTED : OrderReason.PLACED)
                    .selfTrade(SelfTradeMode.CANCEL_MAKER)
                    .triggerKind(order.triggerPriceTicks == 0 ? TriggerKind.NONE : TriggerKind.MARK_AT_OR_ABOVE)
                    .hasTriggered(Flag.NO)
                    .clientOrderId(order.clientOrderId);
        }
        return reply.putCursor(new byte[0], 0, 0);
    }
}
