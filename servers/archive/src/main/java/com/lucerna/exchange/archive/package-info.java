/** The archive server, which keeps the exchange's history off the order path. */
@NullMarked
package com.lucerna.exchange.archive;

import org.jspecify.annotations.NullMarked;
