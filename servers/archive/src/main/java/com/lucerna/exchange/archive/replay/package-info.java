/** Executes an archive's log from one of its snapshots. */
@NullMarked
package com.lucerna.exchange.archive.replay;

import org.jspecify.annotations.NullMarked;
