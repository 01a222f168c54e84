/** Round trips, and the timeouts that follow from them. */
@NullMarked
package com.lucerna.exchange.liveness;

import org.jspecify.annotations.NullMarked;
