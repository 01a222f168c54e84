/** The REST and WebSocket API, a subset of Binance USD-M, served on top of the SDK. */
@NullMarked
package com.lucerna.exchange.webapi;

import org.jspecify.annotations.NullMarked;
