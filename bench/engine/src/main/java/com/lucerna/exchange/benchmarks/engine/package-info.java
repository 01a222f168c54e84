/** Workloads and measurements that drive one engine in this process, with no network or disk. */
@NullMarked
package com.lucerna.exchange.benchmarks.engine;

import org.jspecify.annotations.NullMarked;
