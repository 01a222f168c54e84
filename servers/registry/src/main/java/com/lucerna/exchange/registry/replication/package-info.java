/** Replicates the registry's journal with Raft. */
@NullMarked
package com.lucerna.exchange.registry.replication;

import org.jspecify.annotations.NullMarked;
