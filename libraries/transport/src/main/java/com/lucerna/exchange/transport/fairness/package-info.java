/** Shares connections and handshake threads among source addresses. */
@NullMarked
package com.lucerna.exchange.transport.fairness;

import org.jspecify.annotations.NullMarked;
