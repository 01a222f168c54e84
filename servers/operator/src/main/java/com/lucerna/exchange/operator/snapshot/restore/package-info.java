/** Choosing a snapshot, and loading it from the disk or from peers. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.restore;

import org.jspecify.annotations.NullMarked;
