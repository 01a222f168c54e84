package com.lucerna.exchange.engine;

import java.util.Arrays;
import java.util.List;

/** A kind of state that protects money, and that a return to earlier rules drops. Such a handoff needs the administrator's consent. */
public enum ReturnLoss {
    PERMANENT_TRANSFER_IDS(
            0,
            RulesVersion.V6,
            "the ids of all withdrawals and transfers, so that a retry after 10 minutes executes again"),
    RECENT_TRANSFER_IDS(
            1,
            RulesVersion.V5,
            "the ids of the last 10 minutes' withdrawals and transfers, so that a retry executes again"),
    INSURANCE_DRAWS(
            2,
            RulesVersion.V5,
            "the insurance window's draws and open claims, so that the fund can pay beyond its cap"),
    CLAIM_COVERS(
            3,
            RulesVersion.V6,
            "the separate cover of each open insurance claim, so that it can pay another market's gap beyond the cap"),
    ORDER_COLLATERAL(
            4,
            RulesVersion.V6,
            "the release of isolated orders' collateral before the next price, so that a gap can take all of it");

    /** Operators of two releases report masks, so an index never changes. */
    private final int bitIndex;

    private final int minRulesVersion;
    private final String description;

    ReturnLoss(int bitIndex, int minRulesVersion, String description) {
        this.bitIndex = bitIndex;
        this.minRulesVersion = minRulesVersion;
        this.description = description;
    }

    /** Returns this kind's bit if {@code isPresent}, and otherwise 0. */
    public int toMask(boolean isPresent) {
        return isPresent ? 1 << bitIndex : 0;
    }

    /** Describes the kinds in {@code mask} that a handoff from {@code activeVersion} to {@code targetVersion} drops. */
    public static List<String> describeLosses(int mask, int activeVersion, int targetVersion) {
        return Arrays.stream(values())
                .filter(loss -> (mask & loss.toMask(true)) != 0
                        && targetVersion < loss.minRulesVersion
                        && loss.minRulesVersion <= activeVersion)
                .map(loss -> loss.description)
                .toList();
    }
}
