package com.lucerna.exchange.replication.snapshot;

import com.lucerna.exchange.engine.FrozenState;
import com.lucerna.exchange.replication.state.ClusterChunk;

/** The state at the end of an epoch: chunk 0 is {@code cluster}, and the chunks of {@code engine} follow it. */
public record FrozenEpoch(LogAddress address, ClusterChunk cluster, FrozenState engine) {}
