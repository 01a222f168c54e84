/** The model of a workload file, its parser and its distributions. */
@NullMarked
package com.lucerna.exchange.loadgen.workload;

import org.jspecify.annotations.NullMarked;
