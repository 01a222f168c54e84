/** Framed TLS links and the duty-cycle runner. */
@NullMarked
package com.lucerna.exchange.transport;

import org.jspecify.annotations.NullMarked;
