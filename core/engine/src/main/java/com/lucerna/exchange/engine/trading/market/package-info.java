/** The listing, modes, prices and funding of markets. */
@NullMarked
package com.lucerna.exchange.engine.trading.market;

import org.jspecify.annotations.NullMarked;
