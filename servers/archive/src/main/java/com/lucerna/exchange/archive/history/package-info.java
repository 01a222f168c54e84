/** Derives the history of orders, fills and cash from the archived log, with the operators' engine. */
@NullMarked
package com.lucerna.exchange.archive.history;

import org.jspecify.annotations.NullMarked;
