/** Reads of the history that the exchange's archives keep. */
@NullMarked
package com.lucerna.exchange.client.history;

import org.jspecify.annotations.NullMarked;
