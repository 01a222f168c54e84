/** Passes history reads to the archives. */
@NullMarked
package com.lucerna.exchange.gateway.history;

import org.jspecify.annotations.NullMarked;
