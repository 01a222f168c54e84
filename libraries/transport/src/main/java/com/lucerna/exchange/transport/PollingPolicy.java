package com.lucerna.exchange.transport;

/** Tells one thread when to poll instead of blocking. Only that thread calls it. */
public interface PollingPolicy {
    /** Called once, before the other methods. */
    void registerThread();

    void addWork(int itemCount);

    boolean isPollingAllowed();
}
