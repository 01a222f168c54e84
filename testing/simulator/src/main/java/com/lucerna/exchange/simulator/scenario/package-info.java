/** The faults of a run and the order in which they happen. */
@NullMarked
package com.lucerna.exchange.simulator.scenario;

import org.jspecify.annotations.NullMarked;
