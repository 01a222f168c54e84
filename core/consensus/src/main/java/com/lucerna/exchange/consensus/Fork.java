package com.lucerna.exchange.consensus;

import java.util.Set;

/** Two groups of nodes with confirmed histories, of which neither descends from the other. */
public record Fork(Set<Integer> firstNodeIds, Set<Integer> secondNodeIds) {}
