/** Simulated traders, the administrator and the registry's users, on the production SDK. */
@NullMarked
package com.lucerna.exchange.simulator.workload;

import org.jspecify.annotations.NullMarked;
