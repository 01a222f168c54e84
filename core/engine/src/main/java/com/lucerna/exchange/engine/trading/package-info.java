/** The rules of {@code docs/trading-rules.md}: inputs, matching, risk, administration and queries. */
@NullMarked
package com.lucerna.exchange.engine.trading;

import org.jspecify.annotations.NullMarked;
