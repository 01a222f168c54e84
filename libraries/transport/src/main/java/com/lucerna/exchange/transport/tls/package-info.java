/** The TLS records of an established link, and their buffers. */
@NullMarked
package com.lucerna.exchange.transport.tls;

import org.jspecify.annotations.NullMarked;
