/** The production operators, gateways and registry, assembled on simulated hosts. */
@NullMarked
package com.lucerna.exchange.simulator.cluster;

import org.jspecify.annotations.NullMarked;
