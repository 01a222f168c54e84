package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/** The armed dead-man and disconnect timers, in firing order. The deadlines live in positions and sessions. */
public final class Timers {
    private static final long DISCONNECT_KEY_BIT = 1L << 40;
    private static final int MARKET_ID_BITS = 9;

    private final Table positions;
    private final Table sessions;
    private final SortedIndex ownerByDeadline;

    Timers(Table positions, Table sessions, Table treeNodes) {
        this.positions = positions;
        this.sessions = sessions;
        ownerByDeadline = new SortedIndex(treeNodes);
    }

    public long getNextDeadlineMs() {
        return ownerByDeadline.isEmpty() ? Engine.NO_DEADLINE : ownerByDeadline.getFirstMajor();
    }

    public boolean isDue(long nowMs) {
        return !ownerByDeadline.isEmpty() && ownerByDeadline.getFirstMajor() <= nowMs;
    }

    public boolean isNextDisconnectTimer() {
        return (ownerByDeadline.getFirstMinor() & DISCONNECT_KEY_BIT) != 0;
    }

    /** Returns the session of the next timer if {@link #isNextDisconnectTimer()}, and otherwise its position. */
    public long getNextOwner() {
        return (isNextDisconnectTimer() ? sessions : positions).getRecord(ownerByDeadline.getFirstValue());
    }

    /** Replaces the position's dead-man deadline; 0 disarms the timer. */
    public void setDeadManDeadline(long position, long deadlineMs) {
        long key = (long) PositionRecord.ACCOUNT_ID.get(position) << MARKET_ID_BITS
                | PositionRecord.MARKET_ID.get(position);
        if (PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) != 0) {
            ownerByDeadline.removeEntry(PositionRecord.DEAD_MAN_DEADLINE_MS.get(position), key);
        }
        positions.prepareWrite(position);
        PositionRecord.DEAD_MAN_DEADLINE_MS.set(position, deadlineMs);
        if (deadlineMs != 0) {
            ownerByDeadline.addEntry(deadlineMs, key, positions.getIndex(position));
        }
    }

    /** Arms the timer of a session that has none armed. */
    public void armDisconnectTimer(long session, long deadlineMs) {
        sessions.prepareWrite(session);
        SessionRecord.IS_TIMER_ARMED.set(session, 1);
        SessionRecord.TIMER_DEADLINE_MS.set(session, deadlineMs);
        ownerByDeadline.addEntry(deadlineMs, getDisconnectKey(session), sessions.getIndex(session));
    }

    public void disarmDisconnectTimer(long session) {
        if (SessionRecord.IS_TIMER_ARMED.get(session) != 0) {
            ownerByDeadline.removeEntry(SessionRecord.TIMER_DEADLINE_MS.get(session), getDisconnectKey(session));
            sessions.prepareWrite(session);
            SessionRecord.IS_TIMER_ARMED.set(session, 0);
            SessionRecord.TIMER_DEADLINE_MS.set(session, 0);
            SessionRecord.STEP_STATE.set(session, 0);
        }
    }

    /** Adds {@code shiftMs} to every deadline. */
    void shiftDeadlines(long shiftMs) {
        List<Runnable> armings = new ArrayList<>();
        while (shiftMs != 0 && !ownerByDeadline.isEmpty()) {
            long owner = getNextOwner();
            long deadlineMs = getNextDeadlineMs() + shiftMs;
            if (isNextDisconnectTimer()) {
                disarmDisconnectTimer(owner);
                armings.add(() -> armDisconnectTimer(owner, deadlineMs));
            } else {
                setDeadManDeadline(owner, 0);
                armings.add(() -> setDeadManDeadline(owner, deadlineMs));
            }
        }
        armings.forEach(Runnable::run);
    }

    /** Adds {@code shiftMs} to the dead-man deadline of each position that {@code filter} accepts. */
    void shiftDeadManDeadlines(long shiftMs, LongPredicate filter) {
        List<Long> selectedPositions = new ArrayList<>();
        for (long node = ownerByDeadline.getFirstNode();
                node != Table.NO_RECORD;
                node = ownerByDeadline.findNextNode(node)) {
            if ((SortedIndex.getMinor(node) & DISCONNECT_KEY_BIT) == 0) {
                long position = positions.getRecord(SortedIndex.getValue(node));
                if (filter.test(position)) {
                    selectedPositions.add(position);
                }
            }
        }
        selectedPositions.forEach(
                position -> setDeadManDeadline(position, PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) + shiftMs));
    }

    /** Returns the sessions whose disconnect timer is armed. */
    List<Long> listArmedSessions() {
        List<Long> armedSessions = new ArrayList<>();
        for (long node = ownerByDeadline.getFirstNode();
                node != Table.NO_RECORD;
                node = ownerByDeadline.findNextNode(node)) {
            if ((SortedIndex.getMinor(node) & DISCONNECT_KEY_BIT) != 0) {
                armedSessions.add(sessions.getRecord(SortedIndex.getValue(node)));
            }
        }
        return armedSessions;
    }

    void postponeDisconnectTimer(long session, long durationMs) {
        long deadlineMs = SessionRecord.TIMER_DEADLINE_MS.get(session) + durationMs;
        disarmDisconnectTimer(session);
        armDisconnectTimer(session, deadlineMs);
    }

    private static long getDisconnectKey(long session) {
        return DISCONNECT_KEY_BIT | SessionRecord.SESSION_ID.get(session);
    }
}
