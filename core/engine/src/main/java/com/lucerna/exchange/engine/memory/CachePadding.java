package com.lucerna.exchange.engine.memory;

/** Keeps the fields of a subclass, which one worker writes, off the cache line of the preceding object, which others may read. */
@SuppressWarnings("unused")
public abstract class CachePadding {
    /** Fills the gap after the object's header, where the JVM would put a field of the subclass. */
    private int gap;

    private long padding0;
    private long padding1;
    private long padding2;
    private long padding3;
    private long padding4;
    private long padding5;
    private long padding6;
    private long padding7;
}
