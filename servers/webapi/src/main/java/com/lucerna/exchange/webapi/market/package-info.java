/** Public market data: its calls and streams. */
@NullMarked
package com.lucerna.exchange.webapi.market;

import org.jspecify.annotations.NullMarked;
