/** The controller of a run: set-up, the oracle, faults, upgrades, and what it observes of the servers. */
@NullMarked
package com.lucerna.exchange.loadgen.control;

import org.jspecify.annotations.NullMarked;
