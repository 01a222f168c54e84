/** Answers queries without changing replicated state. */
@NullMarked
package com.lucerna.exchange.engine.trading.query;

import org.jspecify.annotations.NullMarked;
