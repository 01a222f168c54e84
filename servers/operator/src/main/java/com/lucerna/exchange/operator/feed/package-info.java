/** Serves the market and account streams and public queries from verified outputs. */
@NullMarked
package com.lucerna.exchange.operator.feed;

import org.jspecify.annotations.NullMarked;
