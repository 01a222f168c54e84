/** The read-only web console. */
@NullMarked
package com.lucerna.exchange.console;

import org.jspecify.annotations.NullMarked;
