/** The simulated clock, hosts, processes, network and disks. It knows nothing of the exchange. */
@NullMarked
package com.lucerna.exchange.simulator.runtime;

import org.jspecify.annotations.NullMarked;
