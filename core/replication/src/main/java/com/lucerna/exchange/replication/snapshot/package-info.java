/** The files of a snapshot, and the conversion between a state and its chunks. */
@NullMarked
package com.lucerna.exchange.replication.snapshot;

import org.jspecify.annotations.NullMarked;
