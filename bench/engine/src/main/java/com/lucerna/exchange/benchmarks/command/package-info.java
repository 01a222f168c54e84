/** The {@code lucerna benchmark} commands. */
@NullMarked
package com.lucerna.exchange.benchmarks.command;

import org.jspecify.annotations.NullMarked;
