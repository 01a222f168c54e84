/** Simulated makers and traders: their orders, and the messages that they draw and send. */
@NullMarked
package com.lucerna.exchange.loadgen.trading;

import org.jspecify.annotations.NullMarked;
