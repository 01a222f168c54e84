/** Reads the messages of a batch and writes its outputs. */
@NullMarked
package com.lucerna.exchange.engine.trading.wire;

import org.jspecify.annotations.NullMarked;
