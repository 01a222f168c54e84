package com.lucerna.exchange.engine.trading.risk;

import static com.lucerna.exchange.engine.memory.Table.NO_RECORD;

import com.lucerna.exchange.engine.memory.IdSet;
import com.lucerna.exchange.engine.state.AccountRecord;
import com.lucerna.exchange.engine.state.AccountState;
import com.lucerna.exchange.engine.state.DriftOffsets;
import com.lucerna.exchange.engine.state.ExchangeState;
import com.lucerna.exchange.engine.state.MarginSums;
import com.lucerna.exchange.engine.state.Market;
import com.lucerna.exchange.engine.state.Markets;
import com.lucerna.exchange.engine.state.PositionRows;
import com.lucerna.exchange.engine.state.Sides;
import com.lucerna.exchange.engine.trading.account.MarginCalculator;
import com.lucerna.exchange.engine.trading.order.MakerPrefetcher;

/** Loads the positions that the risk scan is about to evaluate, for a group of accounts at a time. */
final class ScanPrefetcher {
    private static final int GROUP_ACCOUNT_COUNT = 128;
    private static final int GROUP_POSITION_COUNT = 128;
    private static final int MAX_MAKER_STAGE_COUNT = 32;

    private final AccountState accounts;
    private final Markets markets;
    private final MarginSums sums;
    private final DriftOffsets driftOffsets;
    private final MakerPrefetcher makers;
    private final MarginCalculator margin;

    private final long[] groupAccounts = new long[GROUP_ACCOUNT_COUNT];
    private int firstAccountId;
    private int endAccountId;

    ScanPrefetcher(ExchangeState state, MarginCalculator margin) {
        accounts = state.accounts;
        markets = state.markets;
        sums = state.marginSums;
        driftOffsets = state.driftOffsets;
        makers = new MakerPrefetcher(state);
        this.margin = margin;
    }

    /** Must precede each visit. The ranking phase reads every position, and the scanning phase only those in doubt. */
    void prefetchFrom(int accountId, int maxLevel, boolean isRanking) {
        if (accountId < firstAccountId || accountId >= endAccountId) {
            prefetchGroup(accountId, maxLevel, isRanking);
        }
        firstAccountId = accountId;
    }

    private void prefetchGroup(int accountId, int maxLevel, boolean isRanking) {

        int accountCount = 0;
        int positionCount = 0;
        int nextId = accountId;
        for (int i = 0; i < GROUP_ACCOUNT_COUNT && nextId != IdSet.NO_ID && positionCount < GROUP_POSITION_COUNT; i++) {
            long account = accounts.getAccount(nextId);
            endAccountId = nextId + 1;
            nextId = accounts.findScannedIdFrom(endAccountId, maxLevel);
            if (AccountRecord.POSITION_COUNT.get(account) > 0 && (isRanking || !margin.hasSumsForVisit(account))) {
                positionCount += AccountRecord.POSITION_COUNT.get(account);
                groupAccounts[accountCount++] = account;
                PositionRows.prefetchRows(account);
            }
        }
        // The rows suffice for an account that keeps its margin and has no funding to settle.
        int readCount = 0;
        for (int i = 0; i < accountCount; i++) {
            long account = groupAccounts[i];
            if (isRanking || !sums.hasCurrentDebit(account) || !margin.meetsMaintenanceMargin(account)) {
                groupAccounts[readCount++] = account;
                accounts.prefetchDirectory(account);
            }
        }
        for (int i = 0; i < readCount; i++) {
            accounts.prefetchNonzeroPositions(groupAccounts[i]);
        }
        if (!isRanking) {
            prefetchMakers(readCount);
        }
    }

    /** Walks the books in which bankrupt accounts will close all of their positions. */
    private void prefetchMakers(int accountCount) {
        for (int i = 0; i < accountCount; i++) {
            long account = groupAccounts[i];
            if (margin.meetsMaintenanceMargin(account) || margin.equity >= 0) {
                continue;
            }
            for (long row = PositionRows.findFirstNonzeroRow(account);
                    row != NO_RECORD;
                    row = PositionRows.findNextNonzeroRow(account, row)) {
                int lots = PositionRows.LOTS.get(row);
                Market market = markets.getRowMarket(row);
                long position = accounts.getRowPosition(account, row);
                driftOffsets.prefetchRecord(accounts.getPositionIndex(position));
                makers.addTaker(market.getBook(Sides.getPositionSide(lots)), Math.abs(lots), position);
            }
        }
        makers.finishWalks(MAX_MAKER_STAGE_COUNT);
    }
}
