package com.lucerna.exchange.engine;

/** The versions of the trading rules that this release executes: its own and the one before it. */
public final class RulesVersion {
    public static final int CURRENT = 2;
    public static final int PREVIOUS = CURRENT - 1;

    private RulesVersion() {}

    public static boolean isSupported(int rulesVersion) {
        return rulesVersion == CURRENT || rulesVersion == PREVIOUS;
    }

    static int checkSupported(int rulesVersion) {
        if (!isSupported(rulesVersion)) {
            throw new IllegalArgumentException(
                    "rulesVersion=" + rulesVersion + " is not " + PREVIOUS + " or " + CURRENT);
        }
        return rulesVersion;
    }
}
