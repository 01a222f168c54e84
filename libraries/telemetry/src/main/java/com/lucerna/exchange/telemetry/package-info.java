/** Metrics, health endpoints and structured logs. */
@NullMarked
package com.lucerna.exchange.telemetry;

import org.jspecify.annotations.NullMarked;
