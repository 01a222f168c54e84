/** The life of an order: entry checks, triggers, matching and removal. */
@NullMarked
package com.lucerna.exchange.engine.trading.order;

import org.jspecify.annotations.NullMarked;
