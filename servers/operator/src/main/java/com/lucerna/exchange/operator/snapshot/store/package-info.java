/** The snapshots and certificates that an operator keeps, and the pacing of their I/O. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.store;

import org.jspecify.annotations.NullMarked;
