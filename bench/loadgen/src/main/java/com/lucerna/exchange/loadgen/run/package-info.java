/** Runs a whole benchmark on one machine: the servers, the worker processes and the controller. */
@NullMarked
package com.lucerna.exchange.loadgen.run;

import org.jspecify.annotations.NullMarked;
