/** Offline tools for an operator's log and snapshots: replay, diff, backup and restore. */
@NullMarked
package com.lucerna.exchange.replay;

import org.jspecify.annotations.NullMarked;
