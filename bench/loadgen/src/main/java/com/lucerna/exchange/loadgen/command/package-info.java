/** The commands {@code lucerna bench} and {@code lucerna demo}. */
@NullMarked
package com.lucerna.exchange.loadgen.command;

import org.jspecify.annotations.NullMarked;
