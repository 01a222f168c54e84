/** Executes consecutive batches on several threads, with the outputs and the state of serial execution. See {@code docs/engine.md}. */
@NullMarked
package com.lucerna.exchange.engine.trading.window;

import org.jspecify.annotations.NullMarked;
