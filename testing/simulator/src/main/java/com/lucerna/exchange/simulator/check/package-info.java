/** Checks of the promises, on what clients receive and on what the simulated disks, links and engines see. */
@NullMarked
package com.lucerna.exchange.simulator.check;

import org.jspecify.annotations.NullMarked;
