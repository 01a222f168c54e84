package com.lucerna.exchange.operator.service;

/**
 * The snapshots that are acceptable for a restore. A snapshot whose {@link LogAddress} is of another generation counts
 * as index 0.
 *
 * @param minIndex the lowest index in this cluster's log; the entries up to it are not available for replay
 * @param minPosition the lowest input position
 */
public record RestoreRequest(long minIndex, long minPosition) {}
