/** Faults for tests and benchmarks of a cluster on one machine. */
@NullMarked
package com.lucerna.exchange.launcher.fault;

import org.jspecify.annotations.NullMarked;
