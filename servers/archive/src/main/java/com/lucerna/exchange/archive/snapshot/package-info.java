/** The certified snapshots from which the archived log can be replayed. */
@NullMarked
package com.lucerna.exchange.archive.snapshot;

import org.jspecify.annotations.NullMarked;
