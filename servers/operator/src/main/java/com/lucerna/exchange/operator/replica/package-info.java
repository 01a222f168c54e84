/** Executes the committed log, verifies its output hash with the peers, and restores snapshots. */
@NullMarked
package com.lucerna.exchange.operator.replica;

import org.jspecify.annotations.NullMarked;
