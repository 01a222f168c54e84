package com.lucerna.exchange.engine.state;

import static com.lucerna.exchange.engine.memory.Table.NO_INDEX;
import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.Field;
import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.memory.SortedIndex;
import com.lucerna.exchange.engine.memory.Store;
import com.lucerna.exchange.engine.memory.Table;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import java.util.stream.LongStream;

/**
 * Owners with their sub-accounts, created keys and risk controls. An account that is no {@link MemberRecord member} has none of
 * these and no fee tier, so the order path reads one bit for it. An isolated account counts as its holder.
 */
public final class Owners {
    public static final int MAX_SUB_ACCOUNTS = 64;

    /** One for each owner, account and key. */
    private static final int MAX_CONTROL_COUNT = 3 * EngineLimits.MAX_ID;

    public final Table members;
    public final Table controls;

    /** Includes each owner that has a resting stop which a trading state forbids to trade. */
    public final IdSet restrictedOwnerIds;

    private final AccountState accounts;
    private final Sessions sessions;
    private final IdSet memberIds;
    /** By (ownerId, {@link RiskControlRecord#getSortKey}). */
    private final SortedIndex controlsByOwner;
    /** The unrevoked keys that owners have created, by (ownerId, keyId). */
    private final SortedIndex keysByOwner;

    private boolean hasMembers;

    Owners(Store store, AccountState accounts, Sessions sessions) {
        this.accounts = accounts;
        this.sessions = sessions;
        members = new Table(store, MemberRecord.LAYOUT, EngineLimits.MAX_ID + 1);
        controls = new Table(store, RiskControlRecord.LAYOUT, MAX_CONTROL_COUNT);
        memberIds = new IdSet(store, "member ids", EngineLimits.MAX_ID);
        restrictedOwnerIds = new IdSet(store, "restricted owner ids", EngineLimits.MAX_ID);
        Table nodes = SortedIndex.createNodeTable(store, MAX_CONTROL_COUNT + EngineLimits.MAX_ID);
        controlsByOwner = new SortedIndex(nodes);
        keysByOwner = new SortedIndex(nodes);
    }

    public boolean hasMembers() {
        return hasMembers;
    }

    public boolean isMember(int accountId) {
        return hasMembers && memberIds.containsId(accounts.marginSettings.getHolderId(accountId));
    }

    /** Returns the record to read, which is the all-zero record if the account is no member. */
    public long getMember(int accountId) {
        return members.getRecord(AccountExtensionRecord.MEMBER.get(
                accounts.getExtension(accounts.marginSettings.getHolderId(accountId))));
    }

    public long getOwner(long member) {
        return members.getRecord(MemberRecord.OWNER.get(member));
    }

    /** Returns the account that follows an owner or one of its sub-accounts, or no record. */
    public long findNextMember(long member) {
        return members.findRecord(MemberRecord.NEXT.get(member));
    }

    /** Returns the id of the owner of an existing account, which is {@code accountId} unless that is a sub-account. */
    public int getOwnerId(int accountId) {
        return isMember(accountId) ? MemberRecord.OWNER_ID.get(getMember(accountId)) : accountId;
    }

    /** Returns the number of settings with a {@link MarginSettingRecord#COLLATERAL_PRIORITY} in all accounts of the holder's owner. */
    public int countCollateralAccounts(int holderId) {
        if (!isMember(holderId)) {
            return accounts.marginSettings.getCollateralAccountCount(holderId);
        }
        int count = 0;
        for (long member = getOwner(getMember(holderId)); member != NO_RECORD; member = findNextMember(member)) {
            count += accounts.marginSettings.getCollateralAccountCount(MemberRecord.ACCOUNT_ID.get(member));
        }
        return count;
    }

    public boolean isSubAccount(int accountId) {
        return accounts.hasAccount(accountId) && getOwnerId(accountId) != accountId;
    }

    /** Returns whether the owner of an existing account has an owner key. */
    public boolean hasOwnerKey(int accountId) {
        int ownerId = getOwnerId(accountId);
        return Limits.isOwnerKeyId(ownerId) && sessions.findKey(ownerId) != NO_RECORD;
    }

    /** Returns whether {@code accountId} is the owner or one of its sub-accounts. */
    public boolean ownsAccount(int ownerId, int accountId) {
        return accounts.hasAccount(accountId) && getOwnerId(accountId) == ownerId;
    }

    /** Returns a key of one of the owner's accounts, revoked or not, or no record. */
    public long findOwnedKey(int ownerId, int keyId) {
        long key = sessions.findKey(keyId);
        return key != NO_RECORD && ownsAccount(ownerId, KeyRecord.ACCOUNT_ID.get(key)) ? key : NO_RECORD;
    }

    /** Returns the writable record of an existing account. One that is no member yet becomes an owner. */
    public long claimMember(int accountId) {
        long member = isMember(accountId) ? getMember(accountId) : addMember(accountId, accountId);
        members.prepareWrite(member);
        return member;
    }

    /** Returns the writable record of an existing account that is no member yet. {@code ownerId} is no sub-account. */
    public long addMember(int accountId, int ownerId) {
        long member = members.allocateRecord();
        long owner = ownerId == accountId ? member : claimMember(ownerId);
        MemberRecord.ACCOUNT_ID.set(member, accountId);
        MemberRecord.OWNER_ID.set(member, ownerId);
        MemberRecord.OWNER.set(member, members.getIndex(owner));
        if (owner != member) {
            MemberRecord.NEXT.set(member, MemberRecord.NEXT.get(owner));
            MemberRecord.NEXT.set(owner, members.getIndex(member));
        }
        AccountExtensionRecord.MEMBER.set(accounts.claimExtension(accountId), members.getIndex(member));
        memberIds.addId(accountId);
        hasMembers = true;
        return member;
    }

    public boolean isSelfTrade(int takerAccountId, int makerAccountId) {
        return takerAccountId == makerAccountId
                || (isMember(takerAccountId) && preventsTrade(takerAccountId, makerAccountId));
    }

    private boolean preventsTrade(int takerAccountId, int makerAccountId) {
        int ownerId = getOwnerId(takerAccountId);
        return ownerId == getOwnerId(makerAccountId)
                && RiskControlRecord.PREVENTS_SELF_TRADES.get(getControl(RiskLevel.OWNER, getMember(ownerId))) != 0;
    }

    /** Returns the control of a key or member record, which is the all-zero record if it has none. */
    public long getControl(RiskLevel level, long target) {
        return controls.getRecord(getControlField(level).get(target));
    }

    /** Returns the highest {@code TradingState} value of a member's three levels. */
    public int getStrictestState(int accountId, int keyId) {
        long member = getMember(accountId);
        return Math.max(
                RiskControlRecord.STATE.get(getControl(RiskLevel.KEY, sessions.keys.getRecord(keyId))),
                Math.max(
                        RiskControlRecord.STATE.get(getControl(RiskLevel.ACCOUNT, member)),
                        RiskControlRecord.STATE.get(getControl(RiskLevel.OWNER, getOwner(member)))));
    }

    /** Returns the writable control of an existing target. {@link #releaseControl} must follow the writes. */
    public long claimControl(RiskLevel level, int targetId) {
        long member = claimMember(getAccountId(level, targetId));
        long target = getTarget(level, targetId);
        restrictedOwnerIds.addId(MemberRecord.OWNER_ID.get(member));
        if (getControlField(level).get(target) == NO_INDEX) {
            long control = controls.allocateRecord();
            RiskControlRecord.LEVEL.set(control, level.value());
            RiskControlRecord.TARGET_ID.set(control, targetId);
            getControlField(level).set(target, controls.getIndex(control));
            controlsByOwner.addEntry(
                    MemberRecord.OWNER_ID.get(member),
                    RiskControlRecord.getSortKey(control),
                    controls.getIndex(control));
        }
        controls.prepareWrite(getControl(level, target));
        return getControl(level, target);
    }

    /** Frees the control if it restricts nothing. */
    public void releaseControl(long control) {
        if (RiskControlRecord.isRestrictive(control)) {
            return;
        }
        RiskLevel level = RiskControlRecord.getLevel(control);
        int targetId = RiskControlRecord.TARGET_ID.get(control);
        controlsByOwner.removeEntry(getOwnerId(getAccountId(level, targetId)), RiskControlRecord.getSortKey(control));
        getControlField(level).set(getTarget(level, targetId), NO_INDEX);
        controls.freeRecord(control);
    }

    public int getAccountId(RiskLevel level, int targetId) {
        return level == RiskLevel.KEY ? KeyRecord.ACCOUNT_ID.get(sessions.findKey(targetId)) : targetId;
    }

    private long getTarget(RiskLevel level, int targetId) {
        return level == RiskLevel.KEY ? sessions.findKey(targetId) : getMember(targetId);
    }

    private static Field.Int32 getControlField(RiskLevel level) {
        if (level == RiskLevel.KEY) {
            return KeyRecord.CONTROL;
        }
        return level == RiskLevel.OWNER ? MemberRecord.OWNER_CONTROL : MemberRecord.ACCOUNT_CONTROL;
    }

    /** Must follow the creation of a key by an owner, and the load of any key. */
    public void indexKey(long key) {
        if (KeyRecord.CREATOR_KEY_ID.get(key) != 0 && KeyRecord.IS_REVOKED.get(key) == 0) {
            int keyId = KeyRecord.KEY_ID.get(key);
            keysByOwner.addEntry(getCreatorAccountId(key), keyId, keyId);
        }
    }

    /** Must accompany the revocation of a key. Its control stays, because its stops can still fire. */
    public void removeKey(long key) {
        if (KeyRecord.CREATOR_KEY_ID.get(key) != 0) {
            keysByOwner.removeEntry(getCreatorAccountId(key), KeyRecord.KEY_ID.get(key));
        }
    }

    private int getCreatorAccountId(long key) {
        return getAccountId(RiskLevel.KEY, KeyRecord.CREATOR_KEY_ID.get(key));
    }

    /** Returns the records of an owner's sub-accounts, by account id. */
    public LongStream listSubAccounts(int ownerId) {
        return LongStream.iterate(
                        findNextMember(getMember(ownerId)), member -> member != NO_RECORD, this::findNextMember)
                .mapToInt(MemberRecord.ACCOUNT_ID::get)
                .sorted()
                .mapToLong(this::getMember);
    }

    /** Returns the records of the unrevoked keys that an owner has created, by key id. */
    public LongStream listCreatedKeys(int ownerId) {
        return listRecords(keysByOwner, ownerId, sessions.keys);
    }

    /** Returns the unrevoked keys that key {@code creatorKeyId} has created, in ascending order. */
    public int[] listCreatedKeyIds(int creatorKeyId) {
        long creator = sessions.findKey(creatorKeyId);
        return creator == NO_RECORD
                ? new int[0]
                : listCreatedKeys(KeyRecord.ACCOUNT_ID.get(creator))
                        .filter(key -> KeyRecord.CREATOR_KEY_ID.get(key) == creatorKeyId)
                        .mapToInt(KeyRecord.KEY_ID::get)
                        .toArray();
    }

    /** Returns the records of an owner's controls, by (level, targetId). */
    public LongStream listControls(int ownerId) {
        return listRecords(controlsByOwner, ownerId, controls);
    }

    private static LongStream listRecords(SortedIndex index, int ownerId, Table table) {
        return LongStream.iterate(
                        index.findHigherNode(ownerId, 0),
                        node -> node != NO_RECORD && SortedIndex.getMajor(node) == ownerId,
                        index::findNextNode)
                .map(node -> table.getRecord(SortedIndex.getValue(node)));
    }

    void clearLaterFields(int rulesVersion) {
        for (int index = 1; index < members.getIndexLimit(); index++) {
            members.prepareWrite(members.getRecord(index));
            MemberRecord.CODEC.clearLaterFields(members.getRecord(index), rulesVersion);
        }
    }

    long getLiveBytes() {
        return members.getLiveBytes() + controls.getLiveBytes();
    }
}
