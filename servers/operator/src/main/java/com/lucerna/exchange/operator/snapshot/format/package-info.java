/** The files of a snapshot, and the conversion between a state and its chunks. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.format;

import org.jspecify.annotations.NullMarked;
