/** Margin, and every movement of money. */
@NullMarked
package com.lucerna.exchange.engine.trading.account;

import org.jspecify.annotations.NullMarked;
