/** What every process of a run derives from the workload and the seed, without communication. */
@NullMarked
package com.lucerna.exchange.loadgen.plan;

import org.jspecify.annotations.NullMarked;
