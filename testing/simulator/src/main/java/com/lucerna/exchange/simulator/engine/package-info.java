/** Wrappers of the production engine: one that checks it, and ones that break it on purpose. */
@NullMarked
package com.lucerna.exchange.simulator.engine;

import org.jspecify.annotations.NullMarked;
