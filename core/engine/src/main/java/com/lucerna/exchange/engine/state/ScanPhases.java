package com.lucerna.exchange.engine.state;

/** The values of {@link GlobalRecord#SCAN_PHASE}. */
public final class ScanPhases {
    public static final int IDLE = 0;
    public static final int SCANNING = 1;
    public static final int RANKING = 2;
    public static final int MEASURING = 3;
    public static final int COLLECTING = 4;

    private ScanPhases() {}
}
