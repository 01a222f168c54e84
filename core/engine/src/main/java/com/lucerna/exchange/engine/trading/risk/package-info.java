/** The risk scan, with liquidation, deleveraging and haircuts. */
@NullMarked
package com.lucerna.exchange.engine.trading.risk;

import org.jspecify.annotations.NullMarked;
