package com.lucerna.exchange.operator.service;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.operator.state.ClusterChunk;

/** A snapshot that is durable on this operator and loaded. The receiver owns {@code engine}. */
public record RestoredEpoch(LogAddress address, ClusterChunk cluster, Engine engine) {}
