package com.lucerna.exchange.replication.snapshot;

/**
 * Where an entry is in the Raft log of one cluster generation. It is stored beside a snapshot and is not part of the
 * digest, because the old and the new cluster hold the same entry at different indexes.
 */
public record LogAddress(int generation, long index, long term) {}
