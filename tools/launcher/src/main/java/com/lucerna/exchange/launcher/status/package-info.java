/** The status of a whole exchange, as the command line and the console show it. */
@NullMarked
package com.lucerna.exchange.launcher.status;

import org.jspecify.annotations.NullMarked;
