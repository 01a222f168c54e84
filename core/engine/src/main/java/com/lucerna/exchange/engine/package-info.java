/** The deterministic state machine: books, accounts, margin, funding, liquidation and sessions. */
@NullMarked
package com.lucerna.exchange.engine;

import org.jspecify.annotations.NullMarked;
