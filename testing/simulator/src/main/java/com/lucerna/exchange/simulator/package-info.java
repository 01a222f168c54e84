/** Runs the production logic on a simulated clock, network and disk. */
@NullMarked
package com.lucerna.exchange.simulator;

import org.jspecify.annotations.NullMarked;
