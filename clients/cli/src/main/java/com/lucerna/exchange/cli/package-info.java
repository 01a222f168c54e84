/** The lucerna command. */
@NullMarked
package com.lucerna.exchange.cli;

import org.jspecify.annotations.NullMarked;
