package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.ListenKeyRegister;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.KeyChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.ListenKeyAction;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The listen keys of the web API, and their conversion from and to the connection numbers of earlier rules versions. */
final class ListenKeys {
    private static final long LIFETIME_MS = 3_600_000;
    private static final Lease UNUSED = new Lease(0, 0);

    /** {@code expiryMs} is a steady time, or 0 if the generation has not been issued. */
    private record Lease(int generation, long expiryMs) {}

    private final Map<Integer, Lease> leasesByKeyId = new TreeMap<>();
    private final ExchangeState state;
    private final EventWriter events;

    ListenKeys(ExchangeState state, EventWriter events) {
        this.state = state;
        this.events = events;
    }

    Outcome updateListenKey(Session session, ListenKeyAction action) {
        Lease lease = refreshLease(session);
        var renewed = new Lease(lease.generation, state.steadyMs + LIFETIME_MS);
        lease = lease.equals(UNUSED) ? renewed : lease;
        lease = storeLease(
                session.key,
                switch (action) {
                    case CREATE -> renewed;
                    case RENEW -> lease.expiryMs == 0 ? lease : renewed;
                    case DELETE -> lease.expiryMs == 0 ? lease : new Lease(lease.generation + 1, 0);
                    default -> lease;
                });
        return Outcome.describeListenKey(lease.generation, lease.expiryMs == 0 ? 0 : lease.expiryMs - state.steadyMs);
    }

    int refreshAtLogin(Session session) {
        return state.hasRules(RulesVersion.V5) && Limits.isWebSlot(session.slot) ? refreshLease(session).generation : 0;
    }

    private Lease refreshLease(Session session) {
        ExchangeState.Key key = session.key;
        Lease lease = leasesByKeyId.getOrDefault(key.id(), UNUSED);
        if (lease.equals(UNUSED) || session.slot == ListenKeyRegister.SLOT) {
            lease = Collections.max(
                    List.of(lease, findRegister(key).map(this::decodeRegister).orElse(UNUSED)),
                    Comparator.comparingInt(Lease::generation).thenComparingLong(Lease::expiryMs));
        }
        boolean hasExpired = lease.expiryMs != 0 && lease.expiryMs <= state.steadyMs;
        return storeLease(key, hasExpired ? new Lease(lease.generation + 1, 0) : lease);
    }

    /** Must precede the freeing of {@code session}. */
    void preserveRegister(Session session) {
        if (session.slot == ListenKeyRegister.SLOT
                && leasesByKeyId.getOrDefault(session.key.id(), UNUSED).equals(UNUSED)) {
            leasesByKeyId.put(session.key.id(), decodeRegister(session));
        }
    }

    private Lease decodeRegister(Session session) {
        var register = ListenKeyRegister.decodeNumber(session.connectionNumber);
        return new Lease(
                register.generation(),
                register.expiryMs() == 0
                        ? 0
                        : state.steadyMs + Math.clamp(register.expiryMs() - state.nowMs, 0, LIFETIME_MS));
    }

    private Lease storeLease(ExchangeState.Key key, Lease lease) {
        if (lease.generation != leasesByKeyId.getOrDefault(key.id(), UNUSED).generation) {
            listSessions(key)
                    .filter(session -> session.isConnected && Limits.isWebSlot(session.slot))
                    .forEach(session -> events.emitRecord(
                            OutputRecord.ROUTE_GATEWAY,
                            session.shardId,
                            events.beginMessage(new KeyChangedOutputEncoder())
                                    .sessionId(session.id)
                                    .connectionId(session.connectionId)
                                    .listenKeyGeneration(lease.generation)));
        }
        leasesByKeyId.put(key.id(), lease);
        if (!lease.equals(UNUSED)) {
            raiseRegister(key, lease);
        }
        return lease;
    }

    void returnToVersion4() {
        for (Session session : List.copyOf(state.sessions).reversed()) {
            Lease lease = leasesByKeyId.remove(session.key.id());
            if (lease == null || lease.equals(UNUSED)) {
                continue;
            }
            if (findRegister(session.key).isEmpty()
                    && listSessions(session.key).count() < Sessions.MAX_SESSIONS_PER_KEY
                    && state.sessions.size() < 4_194_303) {
                state.sessions.add(new Session(state.sessions.size() + 1, session.key, ListenKeyRegister.SLOT));
            }
            raiseRegister(session.key, lease);
        }
    }

    private void raiseRegister(ExchangeState.Key key, Lease lease) {
        long expiryMs = lease.expiryMs == 0 ? 0 : state.nowMs + lease.expiryMs - state.steadyMs;
        long number = new ListenKeyRegister(lease.generation, expiryMs).encodeNumber();
        findRegister(key)
                .ifPresent(register -> register.connectionNumber = Math.max(register.connectionNumber, number));
    }

    private Optional<Session> findRegister(ExchangeState.Key key) {
        return listSessions(key)
                .filter(session -> session.slot == ListenKeyRegister.SLOT)
                .findAny();
    }

    private Stream<Session> listSessions(ExchangeState.Key key) {
        return state.sessions.stream().filter(session -> session.key.id() == key.id());
    }
}
