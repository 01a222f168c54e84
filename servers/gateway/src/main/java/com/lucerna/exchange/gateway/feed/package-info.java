/** The market, account, fill and depth feeds of a shard. */
@NullMarked
package com.lucerna.exchange.gateway.feed;

import org.jspecify.annotations.NullMarked;
