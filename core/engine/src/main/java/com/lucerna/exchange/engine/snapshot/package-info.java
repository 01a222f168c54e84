/** The canonical encoding of {@code docs/state-format.md}, its audit, and restoring from it. */
@NullMarked
package com.lucerna.exchange.engine.snapshot;

import org.jspecify.annotations.NullMarked;
