/** A naive engine for differential tests, with the trading scenarios. */
@NullMarked
package com.lucerna.exchange.reference;

import org.jspecify.annotations.NullMarked;
