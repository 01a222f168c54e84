package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Derives steady time from the wall clocks, as rules versions 3 and 4 do. It includes a forward step at once. Under
 * version 4, a timer that is due only for that reason suspends its orders, and the end of the step decides whether they
 * are cancelled or trade again. Under other versions no step is ever active.
 */
public final class LegacyClockStep {
    /** The bounds of a step vary a little with the operators' samples. A change by this fraction of it ends it. */
    private static final long CHANGE_DIVISOR = 4;

    private static final long MIN_BACKWARD_STEP_MS = 5_000;

    // The origin of a deadline: a session's step state, and the low bits of a position's.
    private static final int ARMED_BEFORE_STEP = 0;
    private static final int ARMED_DURING_STEP = 1;
    private static final int POSTPONED_BY_STEP = 2;
    private static final int ORIGIN_BITS = 2;
    private static final int ORIGIN_MASK = (1 << ORIGIN_BITS) - 1;

    /** Set in the record of market 0 if a disconnect timer suspended its orders last. */
    private static final int DISCONNECT_BIT = 1 << ORIGIN_BITS;
    // The other bits are 0, or 1 plus the distance of the last suspended order's id from STEP_ORDER_ID.
    private static final int ID_RANGE_SHIFT = ORIGIN_BITS + 1;
    private static final int MAX_ID_RANGE = Integer.MAX_VALUE >> ID_RANGE_SHIFT;

    private final ExchangeState state;
    private final long global;

    /** The positions with a nonzero step state. The key is (account id, market id). */
    private final SortedIndex positions;

    LegacyClockStep(ExchangeState state, Table treeNodes) {
        this.state = state;
        global = state.global;
        positions = new SortedIndex(treeNodes);
    }

    /** Returns the size of the step, or 0 if there is none. */
    static long getStepMs(long global) {
        return GlobalRecord.STEP_MS.get(global);
    }

    boolean isActive() {
        return getStepMs(global) != 0;
    }

    /** Returns the id up to which a timer has suspended the orders that the position covers, or -1. */
    static long getSuspendedOrderId(long global, long position) {
        int idRange = PositionRecord.STEP_STATE.get(position) >>> ID_RANGE_SHIFT;
        return idRange == 0 ? -1 : GlobalRecord.STEP_ORDER_ID.get(global) + idRange - 1;
    }

    /**
     * Takes the bounds of a batch before the state does, and returns its elapsed time. Bounds that narrow take no time.
     * Bounds far below the previous ones hide an unknown time, such as an outage.
     */
    long advanceBounds(long earliestMs, long latestMs) {
        boolean undoesSteps = state.getRules().undoesClockSteps();
        boolean isUndone = undoesSteps && updateStep(earliestMs, latestMs);
        long backwardMs = RuleClocks.getEarliestMs(global) - latestMs;
        if (backwardMs > 0) {
            return undoesSteps && backwardMs < MIN_BACKWARD_STEP_MS ? 0 : backwardMs;
        }
        return isUndone ? -backwardMs : Math.max(0, latestMs - RuleClocks.getLatestMs(global));
    }

    /** Starts or ends a step, and returns whether one was undone. */
    private boolean updateStep(long earliestMs, long latestMs) {
        long stepMs = getStepMs(global);
        long widthMs = latestMs - earliestMs;
        long previousLatestMs = RuleClocks.getLatestMs(global);
        if (stepMs == 0) {
            if (widthMs > 0 && RuleClocks.getEarliestMs(global) == previousLatestMs && earliestMs >= previousLatestMs) {
                startStep(widthMs);
            }
            return false;
        }
        long fallMs = previousLatestMs - latestMs;
        long riseMs = earliestMs - RuleClocks.getEarliestMs(global);
        boolean hasFallen = fallMs > stepMs / CHANGE_DIVISOR;
        if (!hasFallen && Math.abs(widthMs - stepMs) <= stepMs / CHANGE_DIVISOR) {
            return false;
        }
        // A step that only changes its size is undone, and one of the new size replaces it.
        boolean isUndone = hasFallen || (riseMs >= 0 && (widthMs > stepMs || fallMs > riseMs));
        endStep(isUndone, isUndone && riseMs >= 0 ? widthMs : 0);
        return isUndone;
    }

    private void startStep(long stepMs) {
        GlobalRecord.STEP_MS.set(global, stepMs);
        GlobalRecord.STEP_ORDER_ID.set(global, GlobalRecord.LAST_ORDER_ID.get(global));
    }

    /** Unless the step was undone, it counts as time that has passed. The global record must be writable. */
    void endStep(boolean isUndone) {
        endStep(isUndone, 0);
    }

    /** Also starts a step of {@code nextStepMs} unless that is 0. A smaller one does not count toward the timers that were armed during this one. */
    private void endStep(boolean isUndone, long nextStepMs) {
        // A larger step can be a suspension that followed the arming.
        long remainderMs = nextStepMs < getStepMs(global) ? nextStepMs : 0;
        for (long session : state.timers.listOwners(/* isDisconnect= */ true)) {
            int origin = SessionRecord.STEP_STATE.get(session);
            if (origin == POSTPONED_BY_STEP && !isUndone) {
                state.timers.disarmDisconnectTimer(session);
            } else if (origin == ARMED_DURING_STEP && remainderMs != 0) {
                postponeDisconnectTimer(session, remainderMs);
                SessionRecord.STEP_STATE.set(session, ARMED_DURING_STEP);
            } else {
                // This also clears the step state.
                postponeDisconnectTimer(session, origin == ARMED_BEFORE_STEP && isUndone ? getStepMs(global) : 0);
            }
        }
        if (isUndone) {
            postponeDeadManTimers(getStepMs(global), ARMED_BEFORE_STEP);
            postponeDeadManTimers(remainderMs, ARMED_DURING_STEP);
            for (Market market : state.markets.getListedMarkets()) {
                market.getBook(Sides.BUY).getLiveOrders().discardEntries();
                market.getBook(Sides.SELL).getLiveOrders().discardEntries();
            }
        }
        List<Long> armedPositions = new ArrayList<>();
        while (!positions.isEmpty()) {
            long position = state.accounts.getPositionAt(positions.getFirstValue());
            positions.removeEntry(positions.getFirstMajor(), positions.getFirstMinor());
            if (!isUndone) {
                fireSuspendedTimer(position);
            } else if (getOrigin(position) == ARMED_DURING_STEP && remainderMs != 0) {
                armedPositions.add(position);
            }
            state.accounts.positions.prepareWrite(position);
            PositionRecord.STEP_STATE.set(position, 0);
        }
        GlobalRecord.STEP_MS.set(global, 0);
        GlobalRecord.STEP_ORDER_ID.set(global, 0);
        if (nextStepMs != 0) {
            startStep(nextStepMs);
            armedPositions.forEach(this::recordArming);
        }
    }

    private void postponeDeadManTimers(long durationMs, int origin) {
        for (long position : state.timers.listOwners(/* isDisconnect= */ false)) {
            if (getOrigin(position) == origin) {
                state.timers.setDeadManDeadline(
                        position, PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) + durationMs);
            }
        }
    }

    private void postponeDisconnectTimer(long session, long durationMs) {
        long deadlineMs = SessionRecord.TIMER_DEADLINE_MS.get(session) + durationMs;
        state.timers.disarmDisconnectTimer(session);
        state.timers.armDisconnectTimer(session, deadlineMs);
    }

    /** Adds {@code shiftMs} to every deadline, for a return to rules version 2. No step may be active. */
    void shiftDeadlines(long shiftMs) {
        state.timers.listOwners(/* isDisconnect= */ true).forEach(session -> postponeDisconnectTimer(session, shiftMs));
        postponeDeadManTimers(shiftMs, ARMED_BEFORE_STEP);
    }

    private void fireSuspendedTimer(long position) {
        if (getOrigin(position) == POSTPONED_BY_STEP) {
            state.timers.setDeadManDeadline(position, 0);
        }
        long lastOrderId = getSuspendedOrderId(global, position);
        if (lastOrderId < 0) {
            return;
        }
        OrderReason reason = (PositionRecord.STEP_STATE.get(position) & DISCONNECT_BIT) != 0
                ? OrderReason.DISCONNECT
                : OrderReason.DEAD_MAN_SWITCH;
        for (Market market :
                Objects.requireNonNull(state.markets.selectMarkets(PositionRecord.MARKET_ID.get(position)))) {
            long covered = state.accounts.getPosition(PositionRecord.ACCOUNT_ID.get(position), market.id);
            state.openOrders.voided.voidOrdersUpTo(covered, Sides.BUY, reason, lastOrderId, /* sparesStops= */ false);
            state.openOrders.voided.voidOrdersUpTo(covered, Sides.SELL, reason, lastOrderId, /* sparesStops= */ false);
        }
    }

    /** Must follow each command that sets the position's dead-man deadline. Suspended orders stay suspended. */
    public void recordArming(long position) {
        if (getStepMs(global) != 0) {
            setStepState(position, (PositionRecord.STEP_STATE.get(position) & ~ORIGIN_MASK) | ARMED_DURING_STEP);
        }
    }

    /** Returns the size of the step if {@code durationMs} probably includes it, or else 0. */
    public long findStepWithin(long durationMs) {
        return durationMs >= getStepMs(global) / 2 ? getStepMs(global) : 0;
    }

    /** Makes a disconnect timer that has just been armed, if any, one that was armed before the step. */
    public void backdateDisconnect(long session) {
        if (SessionRecord.IS_TIMER_ARMED.get(session) != 0) {
            postponeDisconnectTimer(session, -getStepMs(global));
        }
    }

    /** Must follow the arming of the session's disconnect timer. */
    public void recordDisconnect(long session) {
        SessionRecord.STEP_STATE.set(session, isActive() ? ARMED_DURING_STEP : ARMED_BEFORE_STEP);
    }

    /**
     * If the step counted toward the position's due dead-man timer, suspends its orders, postpones it by the step and
     * returns true.
     */
    public boolean trySuspendOrders(long position) {
        if (!canSuspendOrders(getOrigin(position))) {
            return false;
        }
        setStepState(position, (int) getIdRange() << ID_RANGE_SHIFT | POSTPONED_BY_STEP);
        state.timers.setDeadManDeadline(
                position, PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) + getStepMs(global));
        return true;
    }

    /** Like {@link #trySuspendOrders}, for the due disconnect timer of a session. */
    public boolean trySuspendAccountOrders(long session) {
        if (!canSuspendOrders(SessionRecord.STEP_STATE.get(session))) {
            return false;
        }
        long position = state.accounts.claimPosition(SessionRecord.ACCOUNT_ID.get(session), 0);
        setStepState(position, (int) getIdRange() << ID_RANGE_SHIFT | DISCONNECT_BIT | getOrigin(position));
        postponeDisconnectTimer(session, getStepMs(global));
        SessionRecord.STEP_STATE.set(session, POSTPONED_BY_STEP);
        return true;
    }

    private boolean canSuspendOrders(int origin) {
        return isActive() && origin == ARMED_BEFORE_STEP && getIdRange() <= MAX_ID_RANGE;
    }

    private long getIdRange() {
        return GlobalRecord.LAST_ORDER_ID.get(global) - GlobalRecord.STEP_ORDER_ID.get(global) + 1;
    }

    /** For a restore: must follow the loading of each position. */
    public void indexPosition(long position) {
        if (PositionRecord.STEP_STATE.get(position) != 0) {
            positions.addEntry(
                    PositionRecord.ACCOUNT_ID.get(position),
                    PositionRecord.MARKET_ID.get(position),
                    state.accounts.positions.getIndex(position));
        }
    }

    private void setStepState(long position, int stepState) {
        boolean isIndexed = PositionRecord.STEP_STATE.get(position) != 0;
        state.accounts.positions.prepareWrite(position);
        PositionRecord.STEP_STATE.set(position, stepState);
        if (!isIndexed) {
            indexPosition(position);
        }
    }

    private static int getOrigin(long position) {
        return PositionRecord.STEP_STATE.get(position) & ORIGIN_MASK;
    }
}
