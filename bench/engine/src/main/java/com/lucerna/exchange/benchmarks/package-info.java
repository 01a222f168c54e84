/** Benchmarks of single components. */
@NullMarked
package com.lucerna.exchange.benchmarks;

import org.jspecify.annotations.NullMarked;
