/** Raft as a sans-IO core: election, replication and recovery. */
@NullMarked
package com.lucerna.exchange.consensus;

import org.jspecify.annotations.NullMarked;
