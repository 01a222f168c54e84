/** The {@code lucerna simulate} command. */
@NullMarked
package com.lucerna.exchange.simulator.command;

import org.jspecify.annotations.NullMarked;
