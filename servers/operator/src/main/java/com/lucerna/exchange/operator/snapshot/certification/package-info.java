/** Signing checkpoints and aborts, and collecting majorities. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.certification;

import org.jspecify.annotations.NullMarked;
