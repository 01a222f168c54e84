package com.lucerna.exchange.cli;

/** The exit codes of {@code lucerna} beyond picocli's 0, 1 and 2, as docs/clients.md lists them. */
public final class ExitCodes {
    public static final int REJECTED = 3;
    public static final int REFUSED = 4;
    public static final int OUTCOME_UNKNOWN = 5;
    public static final int HISTORY_INCOMPLETE = 6;
    public static final int OUTPUT_FAILED = 7;

    private ExitCodes() {}
}
