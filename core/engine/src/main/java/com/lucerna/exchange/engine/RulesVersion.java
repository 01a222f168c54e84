package com.lucerna.exchange.engine;

/** The versions of the trading rules that this release executes: its own and every released one. */
public final class RulesVersion {
    /** Released. Stored logs, backups and archives need its outputs and snapshot bytes to stay the same. */
    public static final int V2 = 2;

    /** Released, like {@link #V2}. */
    public static final int V3 = 3;

    /** Released, like {@link #V2}. */
    public static final int V4 = 4;

    /** Released, like {@link #V2}. */
    public static final int V5 = 5;

    /** Released, like {@link #V2}. */
    public static final int V6 = 6;

    /** {@code docs/trading-rules.md} describes this version, and {@link Rules} names its differences. */
    public static final int V7 = 7;

    public static final int CURRENT = 7;
    public static final int PREVIOUS = CURRENT - 1;

    /** Version 1 has the rules and the state format of version 2, so data stored under either opens. */
    public static final int OLDEST = 1;

    private RulesVersion() {}

    /** Returns the latest version of the SBE schemas that the engine accepts and emits under these rules. */
    public static int getMessageVersion(int rulesVersion) {
        return Math.clamp(rulesVersion - 1, 1, 6);
    }

    public static boolean isSupported(int rulesVersion) {
        return rulesVersion >= OLDEST && rulesVersion <= CURRENT;
    }

    public static int checkSupported(int rulesVersion) {
        if (!isSupported(rulesVersion)) {
            throw new IllegalArgumentException(
                    "rulesVersion=" + rulesVersion + " is outside [" + OLDEST + ", " + CURRENT + "]");
        }
        return rulesVersion;
    }
}
