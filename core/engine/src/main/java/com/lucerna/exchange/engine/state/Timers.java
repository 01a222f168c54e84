package com.lucerna.exchange.engine.state;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Table;
import java.util.ArrayList;
import java.util.List;

/** The armed dead-man and disconnect timers, in firing order. The deadlines live in positions and sessions. */
public final class Timers {
    private static final long DISCONNECT_KEY_BIT = 1L << 40;

    private final Table positions;
    private final Table sessions;
    private final SortedIndex ownerByDeadline;
    private int deadManCount;
    private int sparingSwitchCount;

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
        long key = PositionRecord.getSortKey(position);
        if (PositionRecord.DEAD_MAN_DEADLINE_MS.get(position) != 0) {
            ownerByDeadline.removeEntry(PositionRecord.DEAD_MAN_DEADLINE_MS.get(position), key);
            deadManCount--;
        }
        positions.prepareWrite(position);
        PositionRecord.DEAD_MAN_DEADLINE_MS.set(position, deadlineMs);
        if (deadlineMs != 0) {
            ownerByDeadline.addEntry(deadlineMs, key, positions.getIndex(position));
            deadManCount++;
        }
    }

    int getDeadManCount() {
        return deadManCount;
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

    /** Returns the sessions whose disconnect timer is armed, or else the positions whose dead-man timer is. */
    List<Long> listOwners(boolean isDisconnect) {
        List<Long> owners = new ArrayList<>();
        for (long node = ownerByDeadline.getFirstNode();
                node != Table.NO_RECORD;
                node = ownerByDeadline.findNextNode(node)) {
            if (((SortedIndex.getMinor(node) & DISCONNECT_KEY_BIT) != 0) == isDisconnect) {
                owners.add((isDisconnect ? sessions : positions).getRecord(SortedIndex.getValue(node)));
            }
        }
        return owners;
    }

    private static long getDisconnectKey(long session) {
        return DISCONNECT_KEY_BIT | SessionRecord.SESSION_ID.get(session);
    }

    /** {@code sparesStops} must be false while the position's dead-man timer is not armed. */
    public void setSparesStops(long position, boolean sparesStops) {
        positions.prepareWrite(position);
        sparingSwitchCount += (sparesStops ? 1 : 0) - PositionRecord.SPARES_STOPS.get(position);
        PositionRecord.SPARES_STOPS.set(position, sparesStops ? 1 : 0);
    }

    boolean hasSparingSwitches() {
        return sparingSwitchCount != 0;
    }
}
