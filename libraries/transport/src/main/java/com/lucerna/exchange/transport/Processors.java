package com.lucerna.exchange.transport;

/** The processors of this process. */
public final class Processors {
    /** Read once, because the JDK's count follows the calling thread's affinity, which a server narrows later. */
    public static final int COUNT = Runtime.getRuntime().availableProcessors();

    private Processors() {}
}
