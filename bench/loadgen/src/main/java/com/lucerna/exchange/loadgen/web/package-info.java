/** Orders and cancels over the REST and WebSocket API. */
@NullMarked
package com.lucerna.exchange.loadgen.web;

import org.jspecify.annotations.NullMarked;
