/** The subscribers of market data, and what they check and measure. */
@NullMarked
package com.lucerna.exchange.loadgen.feed;

import org.jspecify.annotations.NullMarked;
