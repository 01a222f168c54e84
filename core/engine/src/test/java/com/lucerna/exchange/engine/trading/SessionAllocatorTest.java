package com.lucerna.exchange.engine.trading;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.GlobalRecord;
import com.lucerna.exchange.engine.state.KeyRecord;
import com.lucerna.exchange.engine.state.SessionRecord;
import com.lucerna.exchange.engine.state.Sessions;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.LoginStatus;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Logins of owner keys at the limit of the whole table, which is reduced to {@link #TABLE_LIMIT}. */
class SessionAllocatorTest {
    private static final int TABLE_LIMIT = 4;

    private final ExchangeState state = new ExchangeState(RulesVersion.V6);
    private final Sessions sessions = state.sessions;
    private final SessionAllocator allocator = new SessionAllocator(state, TABLE_LIMIT);
    private final long issuedKey = createKey(2);
    private final long firstOwnerKey = createKey(Limits.FIRST_OWNER_KEY_ID);
    private final long secondOwnerKey = createKey(Limits.FIRST_OWNER_KEY_ID + 1);

    @AfterEach
    void closeState() {
        state.store.releaseReference();
    }

    @Test
    void aNewOwnerTakesTheOldestIdleSessionOfAnOwnerKey() {
        useSession(issuedKey, 0, 1);
        useSession(firstOwnerKey, 0, 1);
        useSession(firstOwnerKey, 1, 1);
        useSession(secondOwnerKey, 0, 1);
        disconnectSession(sessions.findSessionOfKey(firstOwnerKey, 0));

        long session = allocator.allocateSession(secondOwnerKey, 1);

        assertThat(session).isNotEqualTo(NO_RECORD);
        assertThat(SessionRecord.SESSION_ID.get(session)).isEqualTo(3);
        assertThat(sessions.getAccountId(3)).isEqualTo(Limits.FIRST_OWNER_KEY_ID + 1);
        assertThat(sessions.getSessionCount()).isEqualTo(TABLE_LIMIT);
        assertThat(KeyRecord.SESSION_COUNT.get(firstOwnerKey)).isOne();
        assertThat(sessions.listSessionsOfKey(secondOwnerKey).mapToInt(SessionRecord.SESSION_ID::get))
                .containsExactly(3, 4);
    }

    @Test
    void aKeyThatLostAllItsSessionsContinuesAboveTheirNumbers() {
        long lastSequence = 1_000_000;
        useSession(firstOwnerKey, 0, lastSequence);
        for (int slot = 0; slot < 100; slot++) {
            useSession(secondOwnerKey, slot, 0);
        }
        assertThat(sessions.findSessionOfKey(firstOwnerKey, 0)).isEqualTo(NO_RECORD);
        state.setRulesVersion(RulesVersion.V5);
        assertThat(allocator.allocateSession(firstOwnerKey, 0)).isEqualTo(NO_RECORD);
        state.setRulesVersion(RulesVersion.V6);

        long session = allocator.allocateSession(firstOwnerKey, 0);

        assertThat(session).isNotEqualTo(NO_RECORD);
        assertThat(SessionRecord.CONFIRMED_SEQUENCE.get(session))
                .isEqualTo(SessionRecord.LAST_SEQUENCE.get(session))
                .isGreaterThanOrEqualTo(lastSequence + Limits.SESSION_WINDOW_SIZE);
    }

    @Test
    void aSessionAheadOfTheSequenceClockIsNotFreedForAnotherKey() {
        for (int slot = 0; slot < TABLE_LIMIT; slot++) {
            useSession(firstOwnerKey, slot, 1L << 31);
        }
        assertThat(allocator.allocateSession(secondOwnerKey, 0)).isEqualTo(NO_RECORD);
        assertThat(allocator.getRefusal(secondOwnerKey)).isEqualTo(LoginStatus.UNAVAILABLE);

        GlobalRecord.TIME_MS.add(state.global, 33_000);

        assertThat(allocator.allocateSession(secondOwnerKey, 0)).isNotEqualTo(NO_RECORD);
    }

    private long createKey(int keyId) {
        state.accounts.claimAccount(keyId);
        return sessions.createKey(keyId, keyId, KeyRecord.TRADE_SCOPE);
    }

    private void useSession(long key, int slot, long requestCount) {
        long session = allocator.allocateSession(key, slot);
        assertThat(session).isNotEqualTo(NO_RECORD);
        sessions.setConnected(session, 0);
        SessionRecord.LAST_SEQUENCE.add(session, requestCount);
        disconnectSession(session);
    }

    private void disconnectSession(long session) {
        sessions.setDisconnected(session, GlobalRecord.TIME_MS.add(state.global, 1));
    }
}
