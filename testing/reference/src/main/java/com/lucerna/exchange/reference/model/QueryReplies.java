package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.MessageWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyEncoder;
import com.lucerna.exchange.protocol.sbe.AccountsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.AccountsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.BookQueryDecoder;
import com.lucerna.exchange.protocol.sbe.BookReplyEncoder;
import com.lucerna.exchange.protocol.sbe.DepthQueryDecoder;
import com.lucerna.exchange.protocol.sbe.DepthReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ExchangeQueryDecoder;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.KeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OrderQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OrdersReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerQueryDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyQueryDecoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.QueryErrorEncoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryDecoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.Side;
import com.lucerna.exchange.protocol.sbe.StopsQueryDecoder;
import com.lucerna.exchange.protocol.sbe.TriggerKind;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Answers queries. */
final class QueryReplies {
    private static final int MAX_ORDER_ROWS = 500;
    private static final int MAX_BOOK_ROWS = 1000;
    private static final int ORDERS_CURSOR_BYTES = 11;
    private static final int BOOK_CURSOR_BYTES = 25;
    private static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);

    private final ExchangeState state;
    private final MessageWriter writer = new MessageWriter();

    QueryReplies(ExchangeState state) {
        this.state = state;
    }

    EncodedMessage answerQuery(int accountId, EncodedMessage message, int rulesVersion) {
        MessageEncoderFlyweight reply;
        try {
            reply = switch (MessageValidator.decodeWellFormed(message, rulesVersion)) {
                case AccountQueryDecoder _ -> describeAccount(state.getAccount(accountId));
                case AccountsQueryDecoder query -> listAccounts(query);
                case OrdersQueryDecoder query -> listOrders(accountId, query, _ -> true);
                case StopsQueryDecoder query ->
                    listOrders(
                            accountId,
                            Messages.wrapDecoder(new OrdersQueryDecoder(), query.buffer(), 0),
                            order -> order.triggerKind != TriggerKind.NONE);
                case OrderQueryDecoder query -> {
                    Account account = state.getAccount(accountId);
                    yield describeOrders(
                            account,
                            state.findKnownOrder(account, query.orderId(), query.clientOrderId()).stream()
                                    .toList(),
                            new byte[0]);
                }
                case QuoteGroupQueryDecoder query ->
                    describeQuoteGroup(state.getAccount(accountId).getQuoteGroup(query.groupId()));
                case OwnerQueryDecoder query ->
                    new OwnerReplies(state)
                            .describeOwner(
                                    state.getAccount(query.accountId() == 0 ? accountId : query.accountId()),
                                    writer.begin(new OwnerReplyEncoder()));
                case KeyQueryDecoder query ->
                    new OwnerReplies(state).describeKey(accountId, query.keyId(), writer.begin(new KeyReplyEncoder()));
                case PublicKeyQueryDecoder query ->
                    new OwnerReplies(state).describePublicKey(query.keyId(), writer.begin(new PublicKeyReplyEncoder()));
                case MarketsQueryDecoder query -> describeMarkets(state.selectMarkets(query.marketId()));
                case DepthQueryDecoder query -> describeDepth(state.getMarket(query.marketId()), query.levelCount());
                case BookQueryDecoder query -> listBook(query);
                case ExchangeQueryDecoder _ -> describeExchange(rulesVersion);
                case null, default -> throw new Rejection(ResultCode.MALFORMED);
            };
        } catch (Rejection rejection) {
            reply = writer.begin(new QueryErrorEncoder()).code(rejection.getCode());
        }
        return EncodedMessage.copyFromEncoder(reply);
    }

    private MessageEncoderFlyweight listAccounts(AccountsQueryDecoder query) {
        List<Account> accounts = new ArrayList<>();
        List<Map.Entry<Account, Position>> positions = new ArrayList<>();
        AccountsReplyEncoder reply = writer.begin(new AccountsReplyEncoder()).nextAccountId(-1);
        for (Account account : state.getHolders().values()) {
            if (account.id < query.minAccountId() || account.id > query.maxAccountId()) {
                continue;
            }
            if (accounts.size() + positions.size() >= 1_000) {
                reply.nextAccountId(account.id);
                break;
            }
            accounts.add(account);
            findHeldPositions(account)
                    .filter(position -> position.lots != 0)
                    .forEach(position -> positions.add(Map.entry(account, position)));
        }
        var accountRows = reply.accountsCount(accounts.size());
        accounts.forEach(account -> accountRows
                .next()
                .accountId(account.id)
                .cash(account.computeTotalCash())
                .equity(account.sumHeldAccounts(Account::computeEquity))
                .depositedTotal(account.depositedTotal)
                .withdrawnTotal(account.withdrawnTotal));
        var positionRows = reply.positionsCount(positions.size());
        for (Map.Entry<Account, Position> entry : positions) {
            Position position = entry.getValue();
            positionRows
                    .next()
                    .accountId(entry.getKey().id)
                    .marketId(position.market.id)
                    .lots(position.lots)
                    .cost(position.cost)
                    .markPriceTicks(position.market.markTicks);
        }
        return reply;
    }

    private MessageEncoderFlyweight describeAccount(Account account) {
        AccountReplyEncoder reply = writer.begin(new AccountReplyEncoder())
                .accountId(account.id)
                .sequence(account.sequence)
                .cash(account.computeTotalCash())
                .equity(account.sumHeldAccounts(Account::computeEquity))
                .initialMargin(account.computeInitialMargin())
                .maintenanceMargin(account.computeMaintenanceMargin())
                .withdrawable(state.solvency.computeWithdrawable(account))
                .depositedTotal(account.depositedTotal)
                .withdrawnTotal(account.withdrawnTotal)
                .openOrderCount(
                        (int) account.findHeldOrders().filter(Order::isActive).count());
        List<Position> positions = findHeldPositions(account)
                .filter(position -> position.lots != 0
                        || SIDES.stream()
                                .anyMatch(side -> account.getTradingAccount(position.market)
                                                .computeOpenLots(position.market, side)
                                        != 0))
                .toList();
        AccountReplyEncoder.PositionsEncoder rows = reply.positionsCount(positions.size());
        for (Position position : positions) {
            rows.next()
                    .marketId(position.market.id)
                    .lots(position.lots)
                    .cost(position.cost)
                    .markPriceTicks(position.market.markTicks)
                    .openBuyLots(account.getTradingAccount(position.market).computeOpenLots(position.market, Side.BUY))
                    .openSellLots(
                            account.getTradingAccount(position.market).computeOpenLots(position.market, Side.SELL));
        }
        List<MarginSetting> settings = account.marginSettings.values().stream()
                .filter(setting ->
                        setting.leverage != 0 || setting.mode == MarginMode.ISOLATED || setting.isolated.cash != 0)
                .toList();
        AccountReplyEncoder.MarginsEncoder marginRows = reply.marginsCount(settings.size());
        settings.forEach(setting -> marginRows
                .next()
                .marketId(setting.market.id)
                .marginMode(setting.mode)
                .leverage(setting.leverage)
                .cash(setting.isolated.cash)
                .equity(setting.isolated.computeEquity())
                .withdrawable(state.solvency.computeWithdrawable(setting.isolated)));
        return reply;
    }

    private Stream<Position> findHeldPositions(Account holder) {
        return state.markets.values().stream()
                .map(market -> holder.getTradingAccount(market).positions.get(market.id))
                .filter(Objects::nonNull);
    }

    private MessageEncoderFlyweight listOrders(int accountId, OrdersQueryDecoder query, Predicate<Order> filter) {
        ByteBuffer cursor = ByteBuffer.allocate(query.cursorLength());
        query.getCursor(cursor.array(), 0, cursor.capacity());
        cursor.order(ByteOrder.LITTLE_ENDIAN);
        long[] cursorKey = {};
        if (cursor.capacity() > 0) {
            require(cursor.capacity() == ORDERS_CURSOR_BYTES, ResultCode.MALFORMED);
            cursorKey = new long[] {cursor.getChar(), readSide(cursor).value(), cursor.getLong()};
        }
        Account account = state.getAccount(accountId);
        List<Market> markets = state.selectMarkets(query.marketId());
        int rowLimit = selectRowLimit(query.maxCount(), MAX_ORDER_ROWS);
        List<Order> orders = selectPage(
                account.findHeldOrders()
                        .filter(order -> order.isActive() && markets.contains(order.market))
                        .filter(filter),
                order -> new long[] {order.market.id, order.side.value(), order.id},
                cursorKey,
                rowLimit);
        if (orders.size() < rowLimit) {
            return describeOrders(account, orders, new byte[0]);
        }
        Order last = orders.getLast();
        return describeOrders(
                account,
                orders,
                ByteBuffer.allocate(ORDERS_CURSOR_BYTES)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putChar((char) last.market.id)
                        .put((byte) last.side.value())
                        .putLong(last.id)
                        .array());
    }

    private MessageEncoderFlyweight describeOrders(Account account, List<Order> orders, byte[] cursor) {
        OrdersReplyEncoder reply = writer.begin(new OrdersReplyEncoder()).sequence(account.sequence);
        OrdersReplyEncoder.OrdersEncoder rows = reply.ordersCount(orders.size());
        for (Order order : orders) {
            order.encodeFlags(rows.next().flags());
            order.encodeStopFlags(rows.stopFlags());
            rows.orderId(order.id)
                    .marketId(order.market.id)
                    .side(order.side)
                    .timeInForce(order.timeInForce)
                    .status(order.getVisibleStatus())
                    .priceTicks(order.priceTicks)
                    .quantityLots(order.quantityLots)
                    .filledLots(order.filledLots)
                    .filledNotional(order.filledNotional)
                    .triggerPriceTicks(order.triggerPriceTicks)
                    .expireTimeMs(order.expireTimeMs)
                    .createTimeMs(order.createTimeMs)
                    .updateTimeMs(
                            order.isOpen() && !order.isActive() && state.hasRules(RulesVersion.V6)
                                    ? state.nowMs
                                    : order.isVoided ? 0 : order.updateTimeMs)
                    .requestedLots((int) order.requestedLots)
                    .reason(order.getVisibleReason())
                    .selfTrade(order.selfTrade)
                    .triggerKind(order.triggerKind)
                    .hasTriggered(order.getTriggeredFlag())
                    .callbackPpm(order.callbackPpm)
                    .extremePriceTicks((int) order.extremeTicks)
                    .clientOrderId(order.clientOrderId);
        }
        return reply.putCursor(cursor, 0, cursor.length);
    }

    private MessageEncoderFlyweight describeMarkets(List<Market> markets) {
        MarketsReplyEncoder reply = writer.begin(new MarketsReplyEncoder());
        MarketsReplyEncoder.MarketsEncoder rows = reply.marketsCount(markets.size());
        for (Market market : markets) {
            MarketParameters parameters = market.parameters;
            rows.next()
                    .marketId(market.id)
                    .mode(market.mode)
                    .symbol(parameters.symbol)
                    .tickSizeNanos(parameters.tickSizeNanos)
                    .lotSizeNanos(parameters.lotSizeNanos)
                    .makerFeePpm(parameters.makerFeePpm)
                    .takerFeePpm(parameters.takerFeePpm)
                    .priceBandPpm(parameters.priceBandPpm)
                    .liquidationSlippagePpm(parameters.liquidationSlippagePpm)
                    .liquidationPenaltyPpm(parameters.liquidationPenaltyPpm)
                    .maxFundingRatePpm(parameters.maxFundingRatePpm)
                    .fundingIntervalMs(parameters.fundingIntervalMs)
                    .indexTimeoutMs(parameters.indexTimeoutMs)
                    .impactNotional(parameters.impactNotional)
                    .maxOrderLots(parameters.maxOrderLots)
                    .maxPositionLots(parameters.maxPositionLots)
                    .sequence(market.sequence)
                    .indexPriceTicks(market.indexTicks)
                    .markPriceTicks(market.markTicks)
                    .lastPriceTicks(market.lastPriceTicks)
                    .fundingRatePpb(market.fundingRatePpb)
                    .nextFundingTimeMs(market.nextFundingTimeMs)
                    .openInterestLots(state.computeOpenInterestLots(market))
                    .restingOrderCount(countRestingOrders(market))
                    .maxPriceTicks(market.maxPriceTicks)
                    .maxOpenInterestLots(parameters.maxOpenInterestLots)
                    .maxBasisPpm(parameters.maxBasisPpm)
                    .minSourceCount(parameters.minSourceCount)
                    .listingNumber(market.listingNumber)
                    .maxIndexMovePpm(market.guard.maxMovePpm)
                    .unconfirmedPriceTicks(market.guard.unconfirmedTicks)
                    .unconfirmedMoveCount(market.guard.unconfirmedCount)
                    .insuranceDrawn(state.insurance.getDrawnAmount(market.id))
                    .indexTimeMs(market.indexTimeMs == 0 ? 0 : state.nowMs - (state.steadyMs - market.indexTimeMs));
        }
        MarketsReplyEncoder.TiersEncoder tierRows = reply.tiersCount(markets.stream()
                .mapToInt(market -> market.parameters.tiers.size())
                .sum());
        for (Market market : markets) {
            for (MarketParameters.Tier tier : market.parameters.tiers) {
                tierRows.next()
                        .marketId(market.id)
                        .minNotional(tier.minNotional())
                        .initialMarginPpm(tier.initialMarginPpm());
            }
        }
        return reply;
    }

    private MessageEncoderFlyweight describeDepth(Market market, int levelCount) {
        DepthReplyEncoder reply =
                writer.begin(new DepthReplyEncoder()).sequence(market.sequence).marketId(market.id);
        int rowLimit = selectRowLimit(levelCount, MAX_BOOK_ROWS);
        var bids = market.computeLevels(Side.BUY).entrySet().stream()
                .limit(rowLimit)
                .toList();
        DepthReplyEncoder.BidsEncoder bidRows = reply.bidsCount(bids.size());
        bids.forEach(level -> bidRows.next().priceTicks(level.getKey()).lots(level.getValue()));
        var asks = market.computeLevels(Side.SELL).entrySet().stream()
                .limit(rowLimit)
                .toList();
        DepthReplyEncoder.AsksEncoder askRows = reply.asksCount(asks.size());
        asks.forEach(level -> askRows.next().priceTicks(level.getKey()).lots(level.getValue()));
        return reply;
    }

    private MessageEncoderFlyweight listBook(BookQueryDecoder query) {
        ByteBuffer cursor = ByteBuffer.allocate(query.cursorLength());
        query.getCursor(cursor.array(), 0, cursor.capacity());
        cursor.order(ByteOrder.LITTLE_ENDIAN);
        long[] cursorKey = {};
        if (cursor.capacity() > 0) {
            require(cursor.capacity() == BOOK_CURSOR_BYTES, ResultCode.MALFORMED);
            cursorKey = createBookKey(readSide(cursor), cursor.getLong(), cursor.getLong());
        }
        Market market = state.getMarket(query.marketId());
        int rowLimit = selectRowLimit(query.maxCount(), MAX_BOOK_ROWS);
        List<Order> orders = selectPage(
                SIDES.stream().flatMap(side -> market.getBook(side).stream()),
                order -> createBookKey(order.side, order.priceTicks, order.priority),
                cursorKey,
                rowLimit);
        BookReplyEncoder reply =
                writer.begin(new BookReplyEncoder()).sequence(market.sequence).marketId(market.id);
        BookReplyEncoder.OrdersEncoder rows = reply.ordersCount(orders.size());
        for (Order order : orders) {
            rows.next()
                    .orderId(order.id)
                    .side(order.side)
                    .priceTicks(order.priceTicks)
                    .remainingLots(order.getRemainingLots())
                    .priority(order.priority);
        }
        ByteBuffer nextCursor = ByteBuffer.allocate(orders.size() < rowLimit ? 0 : BOOK_CURSOR_BYTES);
        nextCursor.order(ByteOrder.LITTLE_ENDIAN);
        if (nextCursor.capacity() > 0) {
            Order last = orders.getLast();
            nextCursor
                    .put((byte) last.side.value())
                    .putLong(last.priceTicks)
                    .putLong(last.priority)
                    .putLong(last.id);
        }
        return reply.putCursor(nextCursor.array(), 0, nextCursor.capacity());
    }

    /** Returns the sort key of a resting order. The complement reverses the price order of bids without overflow. */
    private static long[] createBookKey(Side side, long priceTicks, long priority) {
        return new long[] {side.value(), side == Side.BUY ? ~priceTicks : priceTicks, priority};
    }

    private MessageEncoderFlyweight describeExchange(int rulesVersion) {
        return writer.begin(new ExchangeReplyEncoder())
                .position(state.position)
                .timeMs(state.nowMs)
                .rulesVersion(rulesVersion)
                .accountCount(state.getHolders().size())
                .maxAccountId(state.findMaxAssignedId(state.accounts.keySet()))
                .maxKeyId(state.findMaxAssignedId(state.keys.keySet()))
                .maxEngineAccountId(ExchangeState.findMaxEngineId(state.accounts.keySet()))
                .maxEngineKeyId(ExchangeState.findMaxEngineId(state.keys.keySet()))
                .sessionCount(state.sessions.size())
                .restingOrderCount(state.markets.values().stream()
                        .mapToLong(QueryReplies::countRestingOrders)
                        .sum())
                .depositCursor(state.depositCursor)
                .depositedTotal(state.depositedTotal)
                .withdrawnTotal(state.withdrawnTotal)
                .insuranceCash(state.fund.cash)
                .insuranceCapPpm(state.insurance.capPpm)
                .insuranceWindowMs(state.insurance.windowMs)
                .insuranceCap(state.insurance.computeCap())
                .feeCash(state.feeAccount.cash)
                .fillCount(state.fillCount)
                .liquidationCount(state.liquidationCount)
                .bankruptcyCount(state.bankruptcyCount)
                .deleverageCount(state.deleverageCount)
                .epochAnchorTimeMs(state.epochAnchorTimeMs)
                .epochLengthMs(state.epochLengthMs)
                .adminSequence(state.adminSequence)
                .areWithdrawalsPaused(state.areWithdrawalsPaused ? Flag.YES : Flag.NO)
                .nextAccountId(state.findNextAccountId(0));
    }

    private static List<Order> selectPage(
            Stream<Order> orders, Function<Order, long[]> getKey, long[] cursorKey, int rowLimit) {
        return orders.filter(order -> Arrays.compare(getKey.apply(order), cursorKey) > 0)
                .sorted(Comparator.comparing(getKey, Arrays::compare))
                .limit(rowLimit)
                .toList();
    }

    private static long countRestingOrders(Market market) {
        return (long) market.getBook(Side.BUY).size()
                + market.getBook(Side.SELL).size();
    }

    private static int selectRowLimit(int requestedCount, int maxCount) {
        return requestedCount == 0 ? maxCount : Math.min(requestedCount, maxCount);
    }

    private static Side readSide(ByteBuffer cursor) {
        byte side = cursor.get();
        require(side == 0 || side == 1, ResultCode.MALFORMED);
        return Side.get(side);
    }

    private MessageEncoderFlyweight describeQuoteGroup(QuoteGroup group) {
        return writer.begin(new QuoteGroupReplyEncoder())
                .windowMs(group.protection.windowMs())
                .freezeMs(group.protection.freezeMs())
                .maxNotional(group.protection.maxNotional())
                .maxNetNotional(group.protection.maxNetNotional())
                .notional(
                        Math.min(group.listFills(state.steadyMs).map(Math::abs).sum(), 1L << 60))
                .netNotional(group.listFills(state.steadyMs).sum())
                .isFrozen(group.isFrozen(state.steadyMs) ? Flag.YES : Flag.NO);
    }
}
