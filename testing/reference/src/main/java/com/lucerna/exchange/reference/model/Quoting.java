package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionDecoder;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.TimeInForce;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Mass quotes and the commands of their protection. */
final class Quoting {
    /** A requested level, with the present quote that will serve it. */
    private static final class Level {
        final Side side;
        final long priceTicks;
        final long lots;

        @Nullable
        Order quote;

        Level(Side side, long priceTicks, long lots) {
            this.side = side;
            this.priceTicks = priceTicks;
            this.lots = lots;
        }

        boolean isEntering() {
            return quote == null || quote.priceTicks != priceTicks || quote.getRemainingLots() < lots;
        }
    }

    private final ExchangeState state;
    private final OrderRegistry registry;
    private final Matching matching;

    Quoting(ExchangeState state, OrderRegistry registry, Matching matching) {
        this.state = state;
        this.registry = registry;
        this.matching = matching;
    }

    Outcome replaceQuotes(Account account, Session session, MassQuoteDecoder command) {
        Market market = state.getMarket(command.marketId());
        require(!account.getTradingAccount(market).isIsolated(), ResultCode.MARGIN_MODE);
        QuoteGroup group = account.getQuoteGroup(command.groupId());
        List<Level> bids = new ArrayList<>();
        List<Level> asks = new ArrayList<>();
        command.bids().forEach(row -> bids.add(new Level(Side.BUY, row.priceTicks(), row.lots())));
        command.asks().forEach(row -> asks.add(new Level(Side.SELL, row.priceTicks(), row.lots())));
        require(bids.size() <= 64 && asks.size() <= 64, ResultCode.INVALID_PARAMETER);
        long firstOrderId = state.lastOrderId + 1;
        int levelCount = bids.size() + asks.size();
        Outcome outcome;
        try {
            outcome = applyLadder(account, session, market, group, bids, asks);
        } catch (Rejection rejection) {
            outcome = Outcome.describeRejection(rejection.getCode(), 0, rejection.getValue());
        }
        state.lastOrderId = firstOrderId + levelCount - 1;
        return outcome.withOrderId(levelCount == 0 ? 0 : firstOrderId);
    }

    private Outcome applyLadder(
            Account account, Session session, Market market, QuoteGroup group, List<Level> bids, List<Level> asks) {
        List<Level> levels = Stream.concat(bids.stream(), asks.stream()).toList();
        require(
                levels.stream().allMatch(level -> Arithmetic.isInRange(level.lots, 1, market.parameters.maxOrderLots)),
                ResultCode.INVALID_QUANTITY);
        List<Long> prices = Stream.concat(bids.reversed().stream(), asks.stream())
                .map(level -> level.priceTicks)
                .toList();
        require(
                prices.stream().allMatch(market::isValidPrice)
                        && prices.equals(prices.stream().distinct().sorted().toList()),
                ResultCode.INVALID_PRICE);

        int sessionId = session.getOwnerId(TriggerKind.NONE);
        List<Order> quotes = account.findRestingOrders(market)
                .filter(order -> group.equals(order.quoteGroup) && !order.isVoided && !order.isInvalidatedByGroup)
                .toList();
        if (quotes.size() - levels.size() > 16 && !state.hasRules(RulesVersion.V6)) {
            require(state.quoteRemovalCount < 32_768, ResultCode.LIMIT_EXCEEDED);
            state.quoteRemovalCount += quotes.size() - levels.size();
        }
        List<Order> unusedQuotes = new ArrayList<>(quotes);
        assignQuotes(
                levels,
                unusedQuotes,
                sessionId,
                (level, quote) -> quote.priceTicks == level.priceTicks
                        && (quote.filledLots == 0 || level.lots <= quote.getRemainingLots()));
        assignQuotes(levels, unusedQuotes, sessionId, (_, quote) -> quote.filledLots == 0);
        for (List<Level> sideLevels : List.of(bids, asks)) {
            if (sideLevels.stream().anyMatch(Level::isEntering)) {
                checkAccount(account, group, market, levels.size() - quotes.size());
                checkSide(account, market, sideLevels, quotes);
            }
        }

        long oldSequence = market.sequence;
        unusedQuotes.sort(Comparator.comparing(quote -> quote.side));
        unusedQuotes.forEach(quote -> registry.removeOrder(
                quote, quote.isInvalidatedBySession ? OrderReason.DISCONNECT : OrderReason.CANCEL_REQUESTED));
        boolean areAsksFirst = !bids.isEmpty()
                && market.findReachedOrders(Side.BUY, bids.getFirst().priceTicks)
                        .findAny()
                        .isPresent();
        for (Level level :
                areAsksFirst ? Stream.concat(asks.stream(), bids.stream()).toList() : levels) {
            Order quote = level.quote;
            if (quote == null) {
                quote = createQuote(account, market, level);
                quote.quoteGroup = group;
                quote.sessionId = sessionId;
                registry.registerOrder(quote);
                matching.finishOrder(quote, null, OrderReason.PLACED, 0);
            } else if (level.isEntering()) {
                market.getBook(quote.side).remove(quote);
                quote.priceTicks = level.priceTicks;
                quote.quantityLots = level.lots;
                matching.finishOrder(quote, null, OrderReason.AMENDED, 0);
            } else if (level.lots < quote.getRemainingLots()) {
                registry.shrinkOrder(quote, quote.filledLots + level.lots, OrderReason.AMENDED);
            }
        }
        return Outcome.createFromCode(ResultCode.OK, market.sequence - oldSequence);
    }

    /** Gives each level without a quote the oldest unused quote of the session that fits it. */
    private static void assignQuotes(
            List<Level> levels, List<Order> unusedQuotes, int sessionId, BiPredicate<Level, Order> fits) {
        for (Level level : levels) {
            if (level.quote == null) {
                level.quote = unusedQuotes.stream()
                        .filter(quote -> quote.side == level.side
                                && quote.sessionId == sessionId
                                && quote.isActive()
                                && fits.test(level, quote))
                        .findFirst()
                        .orElse(null);
                unusedQuotes.remove(level.quote);
            }
        }
    }

    private static Order createQuote(Account account, Market market, Level level) {
        var quote = new Order(account, market, level.side);
        quote.timeInForce = TimeInForce.GTC;
        quote.isPostOnly = true;
        quote.priceTicks = level.priceTicks;
        quote.quantityLots = level.lots;
        return quote;
    }

    private void checkAccount(Account account, QuoteGroup group, Market market, int addedCount) {
        require(!group.isFrozen(state.steadyMs), ResultCode.QUOTES_FROZEN);
        require(market.isAcceptingOrders(), ResultCode.MARKET_MODE);
        require(market.markTicks != 0, ResultCode.NO_MARK_PRICE);
        require(!account.isLiquidating, ResultCode.IN_LIQUIDATION);
        int orderCount = account.openOrders.size() + addedCount;
        require(
                addedCount <= 0
                        || (orderCount <= account.maxOpenOrders && (orderCount <= 16 || !state.hasMemoryPressure)),
                ResultCode.LIMIT_EXCEEDED);
        require(state.feeAccount.cash <= ExchangeState.BALANCE_LIMIT, ResultCode.LIMIT_EXCEEDED);
        require(state.hasRoomForPosition() || account.getPosition(market).lots != 0, ResultCode.LIMIT_EXCEEDED);
    }

    private void checkSide(Account account, Market market, List<Level> levels, List<Order> quotes) {
        List<Order> entries = levels.stream()
                .filter(Level::isEntering)
                .map(level -> createQuote(account, market, level))
                .toList();
        Order best = entries.getFirst();
        long addedLots = levels.stream().mapToLong(level -> level.lots).sum()
                - quotes.stream()
                        .filter(quote -> quote.side == best.side)
                        .mapToLong(Order::getRemainingLots)
                        .sum();
        state.ownership.checkOrder(
                best,
                state.senderKeyId,
                levels.stream().mapToLong(level -> level.lots).max().orElseThrow(),
                addedLots);
        OrderEntry.checkPriceBand(best, best.priceTicks);
        OrderEntry.checkExposure(state, best, addedLots);
        OrderEntry.checkInitialMargin(best, addedLots);
        require(
                market.mode == MarketMode.POST_ONLY
                        || entries.stream()
                                .allMatch(entry -> matching.canRemainderTrade(
                                        entry, account, entry.priceTicks, entry.quantityLots)),
                ResultCode.INSUFFICIENT_MARGIN);
        for (Order order : market.findReachedOrders(best.side, best.priceTicks).toList()) {
            if (!quotes.contains(order)) {
                require(
                        (state.hasRules(RulesVersion.V6) ? !matching.isStep(order) : matching.isRemovable(order))
                                && state.extraRemovalCount < 32_768,
                        ResultCode.POST_ONLY_WOULD_CROSS);
                state.extraRemovalCount++;
                registry.removeOrder(order, registry.findLapseReason(order).orElseThrow());
            }
        }
    }

    static Outcome setProtection(Account account, SetQuoteProtectionDecoder command) {
        QuoteGroup group = account.getQuoteGroup(command.groupId());
        var limits = new QuoteGroup.Protection(
                command.windowMs(), command.freezeMs(), command.maxNotional(), command.maxNetNotional());
        if (limits.equals(QuoteGroup.NO_PROTECTION)) {
            group.resetProtection();
        } else {
            require(
                    Arithmetic.isInRange(limits.windowMs(), 1, 86_400_000)
                            && Arithmetic.isInRange(limits.freezeMs(), 0, 86_400_000)
                            && Math.min(limits.maxNotional(), limits.maxNetNotional()) >= 0
                            && Arithmetic.isInRange(
                                    Math.max(limits.maxNotional(), limits.maxNetNotional()),
                                    1,
                                    ExchangeState.BALANCE_LIMIT),
                    ResultCode.INVALID_PARAMETER);
        }
        group.protection = limits;
        return Outcome.createFromCode(ResultCode.OK, 0);
    }

    static Outcome resetProtection(Account account, int groupId) {
        account.getQuoteGroup(groupId).resetProtection();
        return Outcome.createFromCode(ResultCode.OK, 0);
    }
}
