package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderFlagsEncoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.SelfTradeMode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.StopFlagsEncoder;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An order, from its validation until it is forgotten. */
final class Order {
    final Account account;
    final Market market;
    final Side side;

    long id;
    TimeInForce timeInForce = TimeInForce.IOC;
    SelfTradeMode selfTrade = SelfTradeMode.CANCEL_MAKER;
    TriggerKind triggerKind = TriggerKind.NONE;
    OrderStatus status = OrderStatus.NONE;
    String clientOrderId = "";
    boolean isPostOnly;
    boolean isReduceOnly;
    boolean isMarket;
    boolean isVoided;
    boolean isSuspended;

    /** Why the order lapsed with its position while that awaits trimming, or null. */
    @Nullable
    OrderReason trimReason;

    @Nullable
    QuoteGroup quoteGroup;

    /** The session whose disconnect cancels only its own orders, or 0. */
    int sessionId;

    boolean isInvalidatedBySession;
    boolean isInvalidatedByGroup;
    long invalidatingFillNumber;
    long priceTicks;
    long quantityLots;
    long filledLots;
    long filledNotional;
    long triggerPriceTicks;
    boolean followsLastPrice;
    boolean isPriceProtected;
    boolean endsWithPosition;
    boolean closesPosition;
    int callbackPpm;
    long extremeTicks;
    boolean isFromWebApi;
    boolean isUnderPressure;
    long expireTimeMs;
    long createTimeMs;
    long closeTimeMs;
    long priority;
    long updateTimeMs;
    long requestedLots;
    int keyId;
    OrderReason closeReason = OrderReason.PLACED;
    boolean hasTriggered;
    boolean isDeferred;
    boolean isTriggerLatched;
    long deferralRound;
    /** For an order that waits behind queued prices, the number of the first later price, or else 0. */
    long firstPriceNumber;

    long deferralDeadlineMs = Long.MAX_VALUE;

    Order(Account account, Market market, Side side) {
        this.account = account;
        this.market = market;
        this.side = side;
    }

    /** Returns the client order id and all that the order was requested with. */
    List<Object> listTerms() {
        return List.of(
                clientOrderId,
                market.id,
                side,
                timeInForce,
                selfTrade,
                triggerKind,
                isPostOnly,
                isReduceOnly,
                isMarket,
                priceTicks,
                quantityLots,
                triggerPriceTicks,
                expireTimeMs);
    }

    long getRemainingLots() {
        return quantityLots - filledLots;
    }

    boolean isOpen() {
        return status == OrderStatus.OPEN || status == OrderStatus.UNTRIGGERED;
    }

    /** Returns whether the order is open, and neither voided nor invalidated. */
    boolean isActive() {
        return isOpen() && !isVoided && !isInvalidated();
    }

    boolean isInvalidated() {
        return isOpen() && (isInvalidatedBySession || isInvalidatedByGroup);
    }

    boolean isExpired(long nowMs) {
        return timeInForce == TimeInForce.GTD && expireTimeMs <= nowMs;
    }

    boolean canRest() {
        return !isMarket && (timeInForce == TimeInForce.GTC || timeInForce == TimeInForce.GTD);
    }

    boolean hasStopTerms() {
        return followsLastPrice || isPriceProtected || endsWithPosition || closesPosition || callbackPpm != 0;
    }

    long getFollowedTicks() {
        return market.getFollowedTicks(followsLastPrice);
    }

    /** Returns the queued prices that the order sees, and then the present one. */
    List<Long> listUnseenPrices() {
        return Stream.concat(
                        market.getQueuedPrices(followsLastPrice).stream().filter(_ -> !isDeferred),
                        Stream.of(getFollowedTicks()))
                .toList();
    }

    /** Returns by how many ticks {@code priceTicks} has passed {@code ticks} in the direction in which the order fires. */
    long computeOvershoot(long priceTicks, long ticks) {
        return triggerKind == TriggerKind.MARK_AT_OR_ABOVE ? priceTicks - ticks : ticks - priceTicks;
    }

    /** It is negative unless {@code priceTicks} has reached the order's firing price. */
    long computeFiringOvershoot(long priceTicks) {
        if (callbackPpm == 0) {
            return computeOvershoot(priceTicks, triggerPriceTicks);
        }
        return extremeTicks == 0
                ? -1
                : computeOvershoot(priceTicks, extremeTicks) - Math.max(1, extremeTicks * callbackPpm / 1_000_000);
    }

    /** It is negative unless the order is a trailing stop that would follow {@code priceTicks}. */
    long computeTrailingOvershoot(long priceTicks) {
        if (callbackPpm == 0) {
            return -1;
        }
        return extremeTicks == 0
                ? -computeOvershoot(priceTicks, triggerPriceTicks)
                : -computeOvershoot(priceTicks, extremeTicks) - 1;
    }

    long computeTrailingOvershoot() {
        return callbackPpm == 0
                ? -1
                : computeTrailingOvershoot(listUnseenPrices().getFirst());
    }

    long findFarthestPriceTicks() {
        return Collections.max(listUnseenPrices(), Comparator.comparingLong(ticks -> computeOvershoot(ticks, 0)));
    }

    long computeFiringOvershoot() {
        return computeFiringOvershoot(findFarthestPriceTicks());
    }

    boolean isTriggerReached() {
        return isTriggerLatched || computeFiringOvershoot() >= 0;
    }

    void waitBehindQueue() {
        firstPriceNumber = market.getHeadNumber(followsLastPrice)
                + market.getQueuedPrices(followsLastPrice).size();
    }

    void endDeferral() {
        isDeferred = false;
        firstPriceNumber = 0;
    }

    boolean isReady() {
        return status == OrderStatus.UNTRIGGERED
                && firstPriceNumber != 0
                && firstPriceNumber <= market.getHeadNumber(followsLastPrice);
    }

    boolean isReachedByQueue() {
        return market.getQueuedPrices(followsLastPrice).stream()
                .anyMatch(ticks -> computeFiringOvershoot(ticks) >= 0 || computeTrailingOvershoot(ticks) >= 0);
    }

    OrderStatus getVisibleStatus() {
        return isVoided || isInvalidated() ? OrderStatus.CANCELLED : status;
    }

    OrderReason getVisibleReason() {
        if (!isVoided && isInvalidated()) {
            return isInvalidatedByGroup ? OrderReason.QUOTE_PROTECTION : OrderReason.DISCONNECT;
        }
        return isVoided
                ? Objects.requireNonNull(account.getPosition(market).voidReasons.get(side))
                : closeReason;
    }

    /** Only an event under rules version 3 keeps the fact beyond the order's close. */
    Flag getTriggeredFlag() {
        return hasTriggered && (isOpen() || updateTimeMs != 0) ? Flag.YES : Flag.NO;
    }

    void encodeFlags(OrderFlagsEncoder flags) {
        flags.clear().postOnly(isPostOnly).reduceOnly(isReduceOnly).market(isMarket);
    }

    void encodeStopFlags(StopFlagsEncoder flags) {
        flags.clear()
                .lastPrice(followsLastPrice)
                .priceProtect(isPriceProtected)
                .endsWithPosition(endsWithPosition)
                .closePosition(closesPosition);
    }
}
