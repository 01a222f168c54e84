package com.lucerna.exchange.replication.state;

/**
 * The replication slot of one archive: what it held durably at its last report.
 *
 * @param firstPosition its first entry, or 1 if only expired entries precede that
 * @param continuousPosition its first entry after its last hole
 * @param position its last entry
 * @param timeMs the log time of its last entry
 */
public record ArchiveSlot(int archiveId, long firstPosition, long continuousPosition, long position, long timeMs) {}
