package com.lucerna.exchange.engine.trading.order;

import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.IdempotencyRecord;
import com.lucerna.exchange.engine.state.IdempotencyTable.TransferKey;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.OpenOrders;
import com.lucerna.exchange.engine.state.PositionRecord;
import com.lucerna.exchange.engine.state.RuleClocks;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.state.Timers;
import com.lucerna.exchange.engine.trading.wire.CommandResult;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SideFilter;

/** Mass cancels by command, by dead-man switch and on disconnect. */
public final class MassCancels {
    private static final int V3_MAX_TIMERS_PER_BATCH = 32;
    private static final long MAX_TIMEOUT_MS = 86_400_000;

    private final ExchangeState state;
    private final OrderRemover remover;
    private final CommandResult result;
    private final StepBudget budget;

    public MassCancels(ExchangeState state, OrderRemover remover, CommandResult result, StepBudget budget) {
        this.budget = budget;
        this.state = state;
        this.remover = remover;
        this.result = result;
    }

    public ResultCode cancelOrders(int accountId, MassCancelDecoder command, boolean sparesStops) {
        if (state.markets.selectMarkets(command.marketId()) == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        result.setValue(remover.voidOrders(
                accountId, command.marketId(), command.side(), OrderReason.MASS_CANCEL, sparesStops));
        return ResultCode.OK;
    }

    /** A cancel reduces risk, so it also executes if its {@code callId} cannot be kept. */
    public ResultCode cancelOrdersOnce(int accountId, MassCancelOnceDecoder command) {
        if (state.markets.findMarket(command.marketId()) == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        var key = new TransferKey(accountId, MassCancelOnceDecoder.TEMPLATE_ID, command.callId());
        long entry = state.idempotency.findTransfer(key);
        boolean isKnown = entry != Table.NO_RECORD;
        if (!isKnown && !state.hasMemoryPressure && state.idempotency.hasRoomForTransfer(accountId, false, false)) {
            long lastOrderId = GlobalRecord.LAST_ORDER_ID.get(state.global);
            state.idempotency.addTransfer(key, 0, ResultCode.OK, lastOrderId, /* isPermanent= */ false);
        }
        boolean isLateRepeat = isKnown && RuleClocks.getLatestMs(state.global) > command.repeatDeadlineMs();
        if (isLateRepeat) {
            result.setOrderId(IdempotencyRecord.TRANSFER_NUMBER.get(entry));
        }
        boolean sparesStops = command.sparesStops() == Flag.YES;
        if (isLateRepeat || command.isDryRun() == Flag.YES) {
            long position = state.marginSettings.getTradingPosition(accountId, command.marketId());
            result.setValue((long) state.openOrders.voided.countUnvoidedOrders(position, Sides.BUY, sparesStops)
                    + state.openOrders.voided.countUnvoidedOrders(position, Sides.SELL, sparesStops));
        } else {
            result.setValue(remover.voidOrders(
                    accountId, command.marketId(), SideFilter.BOTH, OrderReason.MASS_CANCEL, sparesStops));
        }
        return isLateRepeat ? ResultCode.ALREADY_EXISTS : ResultCode.OK;
    }

    /**
     * Removes the holder's orders in a market if it has no position there, and all are cancelled. Each order's account is fixed, so
     * they would block a change of the margin setting.
     */
    public void removeCancelledOrders(int holderId, int marketId) {
        Market market = state.markets.findMarket(marketId);
        if (market == null || !state.getRules().discountsCancelledOrders()) {
            return;
        }
        long position = state.marginSettings.getTradingPosition(holderId, marketId);
        OpenOrders orders = state.openOrders;
        if (!PositionRecord.hasOpenOrders(position)
                || PositionRecord.LOTS.get(position) != 0
                || orders.countUncancelledOrders(position, Sides.BUY)
                                + orders.countUncancelledOrders(position, Sides.SELL)
                        > 0) {
            return;
        }
        for (int side = Sides.BUY; side <= Sides.SELL; side++) {
            for (long order;
                    (order = orders.findOrderAfter(position, side, 0)) != Table.NO_RECORD
                            && budget.claimExtraRemoval(); ) {
                remover.removeVoidedOrExpired(order, market);
            }
        }
    }

    public ResultCode setDeadManSwitch(int accountId, SetDeadManSwitchDecoder command, boolean sparesStops) {
        if (state.markets.selectMarkets(command.marketId()) == null) {
            return ResultCode.UNKNOWN_MARKET;
        }
        if (command.timeoutMs() < 0 || command.timeoutMs() > MAX_TIMEOUT_MS) {
            return ResultCode.INVALID_EXPIRY;
        }
        long deadlineMs = command.timeoutMs() == 0 ? 0 : state.getSteadyMs() + command.timeoutMs();
        long position = state.accounts.claimPosition(accountId, command.marketId());
        if (deadlineMs != 0 && PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) == 0 && !hasRoomForSwitch(position)) {
            return ResultCode.LIMIT_EXCEEDED;
        }
        state.timers.setDeadManDeadline(position, deadlineMs);
        state.timers.setSparesStops(position, sparesStops && deadlineMs != 0);
        state.unconfirmedStep.recordArming(position);
        result.setValue(deadlineMs == 0 ? 0 : RuleClocks.getLatestMs(state.global) + command.timeoutMs());
        return ResultCode.OK;
    }

    /** The gateways admit switches at any size of the state, so under memory pressure one market's switch must protect an order. */
    private boolean hasRoomForSwitch(long position) {
        boolean exceedsMemory = state.hasMemoryPressure
                && state.getRules().limitsPositionRecords()
                && PositionRecord.MARKET_ID.get(position) != 0
                && !PositionRecord.hasOpenOrders(state.marginSettings.getTradingPosition(
                        PositionRecord.ACCOUNT_ID.get(position), PositionRecord.MARKET_ID.get(position)));
        return !exceedsMemory && !state.isAtPositionLimit();
    }

    /** A timer that is left for a later batch would let its orders trade past its deadline. */
    public void fireDueTimers() {
        Timers timers = state.timers;
        int maxCount = state.getRules().firesAllDueTimers() ? Integer.MAX_VALUE : V3_MAX_TIMERS_PER_BATCH;
        for (int i = 0; i < maxCount && timers.isDue(state.getSteadyMs()); i++) {
            long owner = timers.getNextOwner();
            if (timers.isNextDisconnectTimer()) {
                if (!state.unconfirmedStep.trySuspendAccountOrders(owner)) {
                    timers.disarmDisconnectTimer(owner);
                    cancelOnDisconnect(owner);
                }
            } else if (!state.unconfirmedStep.trySuspendOrders(owner)) {
                timers.setDeadManDeadline(owner, 0);

                remover.voidOrders(
                        PositionRecord.ACCOUNT_ID.get(owner),
                        PositionRecord.MARKET_ID.get(owner),
                        SideFilter.BOTH,
                        OrderReason.DEAD_MAN_SWITCH,
                        PositionRecord.SPARES_STOPS.get(owner) != 0);
                timers.setSparesStops(owner, false);
            }
        }
    }

    private void cancelOnDisconnect(long session) {
        if (SessionRecord.HAS_SESSION_SCOPE.get(session) != 0) {
            state.ownedOrders.invalidateOrders(session, GlobalRecord.LAST_ORDER_ID.get(state.global));
        } else {
            remover.voidOrders(
                    SessionRecord.ACCOUNT_ID.get(session),
                    0,
                    SideFilter.BOTH,
                    OrderReason.DISCONNECT,
                    SessionRecord.SPARES_STOPS.get(session) != 0);
        }
    }
}
