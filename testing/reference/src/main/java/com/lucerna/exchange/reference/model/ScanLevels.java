package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.engine.RulesVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The accounts' scan levels, and the bands that decide which levels a scan visits. */
final class ScanLevels {
    static final int ALL_ACTIVE = 5;
    static final int IDLE = 6;

    /** For the levels from 1. */
    private static final List<Integer> SURPLUS_QUARTERS = List.of(1, 3, 12, 48);

    private record Band(int marketId, int level) {}

    private final ExchangeState state;
    private final Map<Band, Long> referenceTicksByBand = new HashMap<>();
    private int requestedLevel;

    ScanLevels(ExchangeState state) {
        this.state = state;
    }

    void requestScan(int level) {
        state.isScanRequested = true;
        requestedLevel = state.hasRules(RulesVersion.V5) ? Math.max(requestedLevel, level) : 0;
    }

    /** Returns the level of the scan. */
    int beginScan() {
        int level = requestedLevel;
        requestedLevel = 0;
        state.isScanRequested = false;
        state.markets.values().forEach(market -> centerBands(market, level));
        return level;
    }

    void recordMove(Market market) {
        if (!state.hasRules(RulesVersion.V5)) {
            return;
        }
        if (state.computeOpenInterestLots(market) == 0) {
            centerBands(market, ALL_ACTIVE);
        }
        for (int level = 1; level <= SURPLUS_QUARTERS.size(); level++) {
            long referenceTicks = referenceTicksByBand.getOrDefault(new Band(market.id, level), 0L);
            long bandPpm = Math.min(250_000, market.getMinMarginPpm() * SURPLUS_QUARTERS.get(level - 1) / 32);
            if (Math.abs(market.markTicks - referenceTicks) > referenceTicks * bandPpm / Arithmetic.MILLION) {
                requestScan(level);
            }
        }
    }

    static void recordFill(Account account) {
        account.scanLevel = Math.min(Math.min(account.scanLevel, 2), computeRatioLevel(account));
    }

    int computeLevelAfterVisit(Account account) {
        if (!state.hasRules(RulesVersion.V5)) {
            return 0;
        }
        if (account.getNonzeroPositions().isEmpty()) {
            return account.openOrders.isEmpty() || account.cash < 0 ? 0 : ALL_ACTIVE;
        }
        return computeRatioLevel(account);
    }

    void returnToVersion4() {
        state.accounts.values().forEach(account -> account.scanLevel = 0);
        referenceTicksByBand.clear();
        requestedLevel = 0;
    }

    private static int computeRatioLevel(Account account) {
        long margin = account.computeMaintenanceMargin()
                + 8L * account.getNonzeroPositions().size();
        long equity = account.computeEquity();
        return (int) SURPLUS_QUARTERS.stream()
                .filter(quarters -> margin < 1L << 56 && equity >= margin * (4 + quarters) / 4)
                .count();
    }

    private void centerBands(Market market, int maxLevel) {
        for (int level = 1; level <= maxLevel; level++) {
            referenceTicksByBand.put(new Band(market.id, level), market.markTicks);
        }
    }
}
