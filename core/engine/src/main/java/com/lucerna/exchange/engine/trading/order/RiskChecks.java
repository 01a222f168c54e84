package com.lucerna.exchange.engine.trading.order;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.MarketRecord;
import com.lucerna.exchange.engine.state.MemberRecord;
import com.lucerna.exchange.engine.state.OrderExtensionRecord;
import com.lucerna.exchange.engine.state.OrderRecord;
import com.lucerna.exchange.engine.state.Owners;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RiskControlRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;

/** Checks an order against the risk controls of its owner, account and key, and the market's position limit for its owner. */
public final class RiskChecks {
    private final ExchangeState state;
    private final Owners owners;
    private final Table keys;
    private final CommandResult result;
    /** The key of the orders that are being checked, or 0 for a stop from before rules version 5. */
    int keyId;

    RiskChecks(ExchangeState state, CommandResult result) {
        this.state = state;
        owners = state.owners;
        keys = state.sessions.keys;
        this.result = result;
    }

    public void selectKey(int keyId) {
        this.keyId = keyId;
    }

    /** Returns the first failure of an order that raises the open lots of its side by {@code addedLots}. That of a control has the control's level as the result's value. */
    ResultCode checkOrder(OrderRequest request, long addedLots, long position, Market market) {
        return owners.isMember(request.accountId)
                ? checkMemberOrder(request, addedLots, position, market)
                : ResultCode.OK;
    }

    /** A stricter state spares stops, also those that have fired and rest. Returns whether it forbids this resting order to trade. */
    static boolean isMakerRestricted(ExchangeState state, long maker) {
        if (!state.owners.isMember(OrderRecord.ACCOUNT_ID.get(maker))) {
            return false;
        }
        int keyId = OrderExtensionRecord.KEY_ID.get(state.knownOrders.getExtension(maker));
        TradingState maxState = OrderRecord.hasAttribute(maker, OrderRecord.REDUCE_ONLY)
                ? TradingState.REDUCE_ONLY
                : TradingState.ACTIVE;
        return state.owners.getStrictestState(OrderRecord.ACCOUNT_ID.get(maker), keyId) > maxState.value();
    }

    /** Returns the first resting stop for which {@link #isMakerRestricted} holds, by (owner, account, key, reduce-only, order id), or no record. */
    static long findRestrictedStop(ExchangeState state) {
        IdSet ownerIds = state.owners.restrictedOwnerIds;
        for (int ownerId;
                state.getRules().removesRestrictedStops() && (ownerId = ownerIds.findIdFrom(0)) != IdSet.NO_ID;
                ownerIds.removeId(ownerId)) {
            long firstOrder = NO_RECORD;
            int firstId = Integer.MAX_VALUE;
            for (long member = state.owners.getMember(ownerId);
                    member != NO_RECORD;
                    member = state.owners.findNextMember(member)) {
                int accountId = MemberRecord.ACCOUNT_ID.get(member);
                long order = accountId < firstId ? findRestrictedStop(state, accountId) : NO_RECORD;
                if (order != NO_RECORD) {
                    firstOrder = order;
                    firstId = accountId;
                }
            }
            if (firstOrder != NO_RECORD) {
                return firstOrder;
            }
        }
        return NO_RECORD;
    }

    private static long findRestrictedStop(ExchangeState state, int holderId) {
        long order = state.stopSides.restingStops.findFirstGroup(holderId);
        while (order != NO_RECORD && !isMakerRestricted(state, order)) {
            order = state.stopSides.restingStops.findNextGroup(order);
        }
        return order;
    }

    private ResultCode checkMemberOrder(OrderRequest request, long addedLots, long position, Market market) {
        long member = owners.getMember(request.accountId);
        long owner = owners.getOwner(member);
        int side = request.getSide();

        boolean addsLots = addedLots > 0 && !request.hasAttribute(OrderRecord.REDUCE_ONLY);
        boolean addsRestingLots = addsLots && OrderRecord.canRest(request.attributes);
        boolean addsExposure = addsLots
                && PositionRecord.getOpenLots(position, side) + addedLots
                        > Sides.getReducibleLots(PositionRecord.LOTS.get(position), side);
        long grossLots = PositionRecord.getGrossLots(position, side);
        // A closing order that rests opens a position if a reduce-only order closes the present one first.
        long restingLots = addsRestingLots && state.getRules().limitsRestingClosingOrders() ? grossLots + addedLots : 0;
        long accountLots = addsExposure ? grossLots + addedLots : 0;
        long otherLots = addsLots
                ? countOtherLots(owner, market, side, grossLots, addedLots, addsExposure || addsRestingLots)
                : 0;
        long ownerLots = otherLots > 0 ? otherLots + grossLots + addedLots : accountLots;

        ResultCode code = checkControl(RiskLevel.OWNER, owner, request, market, position, ownerLots, restingLots);
        if (code == ResultCode.OK) {
            code = checkControl(RiskLevel.ACCOUNT, member, request, market, position, accountLots, restingLots);
        }
        if (code == ResultCode.OK) {
            code = checkControl(
                    RiskLevel.KEY, keys.getRecord(keyId), request, market, position, accountLots, restingLots);
        }
        boolean isOverMarketLimit = otherLots > 0 && ownerLots > MarketRecord.MAX_POSITION_LOTS.get(market.record);
        return code == ResultCode.OK && isOverMarketLimit ? ResultCode.POSITION_LIMIT_EXCEEDED : code;
    }

    /**
     * Records that an account with {@code grossLots} may add lots, and returns the gross lots of the owner's other accounts. It returns 0
     * unless they are {@code isLimited}, and can then also return 0 if they are too few to reach a limit.
     */
    private long countOtherLots(
            long owner, Market market, int side, long grossLots, long addedLots, boolean isLimited) {
        if (owners.findNextMember(owner) == NO_RECORD) {
            return 0;
        }
        long boundLots = state.ownerLotBounds.raiseBound(owner, market.id, side, addedLots);
        long maxNotional = RiskControlRecord.MAX_POSITION_NOTIONAL.get(owners.getControl(RiskLevel.OWNER, owner));
        boolean mayReachLimit = boundLots > MarketRecord.MAX_POSITION_LOTS.get(market.record)
                || exceedsLimit(market, boundLots, maxNotional);
        return isLimited && mayReachLimit
                ? state.ownerLotBounds.renewBound(owner, market.id, side, addedLots) - grossLots
                : 0;
    }

    /** {@code restingLots} count only beside a position that cost more than the limit, so that no price move ends the exits of another. */
    private ResultCode checkControl(
            RiskLevel level,
            long target,
            OrderRequest request,
            Market market,
            long position,
            long grossLots,
            long restingLots) {
        long control = owners.getControl(level, target);
        long maxPositionNotional = RiskControlRecord.MAX_POSITION_NOTIONAL.get(control);
        long countedLots = Math.abs(PositionRecord.COST.get(position)) > maxPositionNotional
                ? Math.max(grossLots, restingLots)
                : grossLots;
        ResultCode code;
        if (RiskControlRecord.STATE.get(control) == TradingState.BLOCKED.value()) {
            code = ResultCode.TRADING_BLOCKED;
        } else if (request.hasAttribute(OrderRecord.REDUCE_ONLY)) {
            return ResultCode.OK;
        } else if (RiskControlRecord.STATE.get(control) == TradingState.REDUCE_ONLY.value()) {
            code = ResultCode.REDUCE_ONLY_REQUIRED;
        } else if (exceedsLimit(market, request.lots, RiskControlRecord.MAX_ORDER_NOTIONAL.get(control))) {
            code = ResultCode.ORDER_NOTIONAL_LIMIT;
        } else if (exceedsLimit(market, countedLots, maxPositionNotional)) {
            code = ResultCode.POSITION_NOTIONAL_LIMIT;
        } else {
            return ResultCode.OK;
        }
        result.setRiskLevel(level);
        return code;
    }

    /** It divides, because the notional of the lots of all sub-accounts can exceed int64. */
    private static boolean exceedsLimit(Market market, long lots, long maxNotional) {
        return maxNotional != 0 && lots > maxNotional / market.getNotional(1, market.getMarkTicks());
    }
}
