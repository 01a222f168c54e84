package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.Layout;
import com.lucerna.exchange.engine.memory.RecordList;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import java.util.stream.LongStream;

/** The connected sessions, in a list for each shard and one for each account. It is derived state, so no result may depend on a list's order. */
public final class ConnectedSessions {
    /** A session's links. The index is its id. */
    private static final Layout LINKS = new Layout("session links", 32);

    private static final Field.Int32 HEAD = new Field.Int32("head", 0);
    private static final Field.Int32 TAIL = new Field.Int32("tail", Integer.BYTES);
    private static final int ENDS_BYTES = 2 * Integer.BYTES;
    private static final RecordList BY_SHARD = new RecordList(
            LINKS.createType(), HEAD, TAIL, LINKS.addInt32("shardPrevious"), LINKS.addInt32("shardNext"));
    private static final RecordList BY_ACCOUNT = new RecordList(
            LINKS.createType(), HEAD, TAIL, LINKS.addInt32("accountPrevious"), LINKS.addInt32("accountNext"));

    private final Table sessions;
    private final Table links;
    private final long shardEndsAddress;
    private final long accountEndsAddress;
    private int sessionCount;

    ConnectedSessions(Store store, Table sessions) {
        this.sessions = sessions;
        links = Table.createDerivedTable(store, LINKS, EngineLimits.MAX_SESSIONS);
        shardEndsAddress = store.createRegion("sessions of shards", (long) ENDS_BYTES << Short.SIZE)
                .getAddress();
        accountEndsAddress = store.createRegion("sessions of accounts", (EngineLimits.MAX_ID + 1L) * ENDS_BYTES)
                .getAddress();
    }

    boolean isEmpty() {
        return sessionCount == 0;
    }

    /** The session's shard and account must not change until {@link #removeSession}. */
    void addSession(long session) {
        long record = links.claimRecord(SessionRecord.SESSION_ID.get(session));
        BY_SHARD.appendRecord(links.getAddress(), getShardEnds(SessionRecord.SHARD_ID.get(session)), record);
        BY_ACCOUNT.appendRecord(links.getAddress(), getAccountEnds(SessionRecord.ACCOUNT_ID.get(session)), record);
        sessionCount++;
    }

    void removeSession(long session) {
        long record = getLinks(session);
        BY_SHARD.removeRecord(links.getAddress(), getShardEnds(SessionRecord.SHARD_ID.get(session)), record);
        BY_ACCOUNT.removeRecord(links.getAddress(), getAccountEnds(SessionRecord.ACCOUNT_ID.get(session)), record);
        sessionCount--;
    }

    /** Returns the sessions of a shard id that fits 16 bits, by session id. */
    public long[] listSessionsOfShard(int shardId) {
        return LongStream.iterate(
                        BY_SHARD.findFirst(links.getAddress(), getShardEnds(shardId)),
                        record -> record != NO_RECORD,
                        record -> BY_SHARD.findNext(links.getAddress(), record))
                .sorted()
                .map(this::findSession)
                .toArray();
    }

    /** Returns one of the account's sessions, or no record. */
    public long findFirstOfAccount(int accountId) {
        return findSession(BY_ACCOUNT.findFirst(links.getAddress(), getAccountEnds(accountId)));
    }

    public long findNextOfAccount(long session) {
        return findSession(BY_ACCOUNT.findNext(links.getAddress(), getLinks(session)));
    }

    private long getLinks(long session) {
        return links.getRecord(SessionRecord.SESSION_ID.get(session));
    }

    private long findSession(long record) {
        return record == NO_RECORD ? NO_RECORD : sessions.getRecord(links.getIndex(record));
    }

    private long getShardEnds(int shardId) {
        return shardEndsAddress + (long) shardId * ENDS_BYTES;
    }

    private long getAccountEnds(int accountId) {
        return accountEndsAddress + (long) accountId * ENDS_BYTES;
    }
}
