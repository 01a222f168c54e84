package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.OrderStatus;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An account. Every total is recomputed from the positions and the orders on each call. */
final class Account {
    static final int DEFAULT_MAX_OPEN_ORDERS = 100_000;

    final int id;
    final NavigableMap<Integer, Position> positions = new TreeMap<>();
    final NavigableMap<Long, Order> openOrders = new TreeMap<>();
    final NavigableMap<Integer, MarginSetting> marginSettings = new TreeMap<>();

    /** An isolated account shares this map with its holder. */
    final Map<String, Order> ordersByClientId;

    private final @Nullable Account holder;
    private final Map<Integer, QuoteGroup> quoteGroups = new TreeMap<>();

    /** The codes of the rejected web orders that are still kept, by {@link Order#listTerms()}. */
    final Map<List<Object>, ResultCode> rejectionsByTerms = new HashMap<>();

    long cash;
    long depositedTotal;
    long withdrawnTotal;
    long sequence;
    int maxOpenOrders = DEFAULT_MAX_OPEN_ORDERS;
    int requestsPerSecond;
    boolean isLiquidating;
    int scanLevel;

    /** Whether it has had an order event or a fill since the last release of isolated cash. */
    boolean hasChanged;

    /** Whether an order of it has been voided or invalidated since the last release of isolated cash. */
    boolean hasMassCancel;

    Account(int id) {
        this(id, null);
    }

    /** With a {@code holder}, it creates an isolated account. */
    Account(int id, @Nullable Account holder) {
        this.id = id;
        this.holder = holder;
        ordersByClientId = holder == null ? new TreeMap<>() : holder.ordersByClientId;
    }

    boolean isIsolated() {
        return holder != null;
    }

    Account getHolder() {
        return holder == null ? this : holder;
    }

    Optional<MarginSetting> findSetting(Market market) {
        return Optional.ofNullable(getHolder().marginSettings.get(market.id));
    }

    int getLeverage(Market market) {
        return findSetting(market).map(setting -> setting.leverage).orElse(0);
    }

    /** Returns the account that has this holder's position and orders in {@code market}. */
    Account getTradingAccount(Market market) {
        return findSetting(market)
                .filter(setting -> setting.mode == MarginMode.ISOLATED)
                .map(setting -> setting.isolated)
                .orElse(this);
    }

    /** Returns this holder and its isolated accounts. */
    Stream<Account> findHeldAccounts() {
        return Stream.concat(Stream.of(this), marginSettings.values().stream().map(setting -> setting.isolated));
    }

    Stream<Order> findHeldOrders() {
        return findHeldAccounts().flatMap(account -> account.openOrders.values().stream());
    }

    long sumHeldAccounts(ToLongFunction<Account> term) {
        return findHeldAccounts().mapToLong(term).sum();
    }

    long computeTotalCash() {
        return sumHeldAccounts(account -> account.cash);
    }

    Position getPosition(Market market) {
        return positions.computeIfAbsent(market.id, _ -> new Position(market));
    }

    QuoteGroup getQuoteGroup(int groupId) {
        Rejection.require(groupId < 16, ResultCode.INVALID_PARAMETER);
        return quoteGroups.computeIfAbsent(groupId, QuoteGroup::new);
    }

    List<Position> getNonzeroPositions() {
        return positions.values().stream()
                .filter(position -> position.lots != 0)
                .toList();
    }

    void addCash(long amount) {
        addCashKeepingScanLevel(amount);
        scanLevel = amount < 0 && !getNonzeroPositions().isEmpty() ? 0 : scanLevel;
    }

    void addCashKeepingScanLevel(long amount) {
        cash = Math.addExact(cash, amount);
    }

    /** Returns a copy of the cash and the positions, without orders, as they would be after this fill. */
    Account simulateFill(Market market, Side side, long priceTicks, long lots, long fee) {
        var copy = new Account(id);
        copy.cash = Math.subtractExact(cash, computeOwedFunding());
        for (Position position : positions.values()) {
            Position positionCopy = copy.getPosition(position.market);
            positionCopy.lots = position.lots;
            positionCopy.cost = position.cost;
            positionCopy.fundingIndex = position.market.fundingIndex;
        }
        Position filledPosition = copy.getPosition(market);
        filledPosition.fundingIndex = market.fundingIndex;
        copy.addCash(filledPosition.applyFill(side, priceTicks, lots) - fee);
        return copy;
    }

    /** Returns the orders that rest in {@code market} and are not voided. */
    Stream<Order> findRestingOrders(Market market) {
        return openOrders.values().stream()
                .filter(order -> order.market.id == market.id && order.status == OrderStatus.OPEN && !order.isVoided);
    }

    Stream<Order> findTiedOrders(Market market, Side side) {
        return openOrders.values().stream()
                .filter(order -> order.endsWithPosition
                        && order.status == OrderStatus.UNTRIGGERED
                        && order.market.id == market.id
                        && order.side == side);
    }

    long computeOpenLots(Market market, Side side) {
        return findRestingOrders(market)
                .filter(order -> order.side == side && !order.isReduceOnly)
                .mapToLong(Order::getRemainingLots)
                .sum();
    }

    /** Returns the size on {@code side} that the position would have if all orders of that side filled. */
    long computeExposureLots(Market market, Side side) {
        return Arithmetic.getSign(side) * getPosition(market).lots + computeOpenLots(market, side);
    }

    /** Returns the initial margin in {@code market} with {@code addedLots} more resting on {@code side}. */
    long computeMarketInitialMargin(Market market, Side side, long addedLots) {
        long exposureLots = Math.max(
                computeExposureLots(market, side) + addedLots,
                computeExposureLots(market, Arithmetic.getOpposite(side)));
        return MarginSetting.computeInitialMargin(
                market, market.computeNotional(market.markTicks, exposureLots), getLeverage(market));
    }

    long computeInitialMargin() {
        return positions.values().stream()
                .mapToLong(position -> computeMarketInitialMargin(position.market, Side.BUY, 0))
                .reduce(0, (sum, margin) -> Math.min(Math.addExact(sum, margin), 1L << 62));
    }

    boolean exceedsNotionalLimit() {
        return sumOverPositions(position ->
                        position.market.computeNotional(position.market.maxPriceTicks, Math.abs(position.lots)))
                > 1L << 61;
    }

    long computeMaintenanceMargin() {
        return sumOverPositions(position -> position.market.computeMargin(position.computeNotional()) / 2);
    }

    long computeGrossNotional() {
        return sumOverPositions(Position::computeNotional);
    }

    long computeOwedFunding() {
        return sumOverPositions(Position::computeFundingPayment);
    }

    long computeEquity() {
        long unrealizedPnl = sumOverPositions(
                position -> position.market.computeNotional(position.market.markTicks, position.lots) - position.cost);
        return Arithmetic.sumExact(cash, -computeOwedFunding(), unrealizedPnl);
    }

    boolean hasNonLivePosition(long nowMs) {
        return getNonzeroPositions().stream().anyMatch(position -> !position.market.isLive(nowMs));
    }

    long computeCollateral(long nowMs) {
        return sumOverPositions(position -> position.market.isLive(nowMs)
                ? position.market.computeMargin(position.computeNotional()) / 2
                : position.computeNotional());
    }

    long computeLaggingNotional(long nowMs) {
        return sumOverPositions(position -> position.market.guard.hasWaitingReports() || !position.market.isLive(nowMs)
                ? position.computeNotional()
                : 0);
    }

    private long sumOverPositions(ToLongFunction<Position> term) {
        return positions.values().stream().mapToLong(term).reduce(0, Math::addExact);
    }

    boolean usesQuotesOrCancelScopes() {
        return quoteGroups.values().stream().anyMatch(group -> !group.protection.equals(QuoteGroup.NO_PROTECTION))
                || openOrders.values().stream()
                        .anyMatch(order -> order.quoteGroup != null
                                || order.sessionId != 0
                                || order.id
                                        <= getPosition(order.market)
                                                .sparedOrderIds
                                                .getOrDefault(order.side, 0L));
    }
}
