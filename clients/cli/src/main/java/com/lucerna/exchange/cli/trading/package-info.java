/** The commands that trade and administer through a gateway. */
@NullMarked
package com.lucerna.exchange.cli.trading;

import org.jspecify.annotations.NullMarked;
