package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.replication.state.ClusterChunk;

/** A snapshot that is durable on this operator and loaded. The receiver owns {@code engine}. */
public record RestoredEpoch(LogAddress address, ClusterChunk cluster, Engine engine) {}
