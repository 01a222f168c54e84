/** A chain of plain TCP echoes: the network cost of the order path, without the exchange. */
@NullMarked
package com.lucerna.exchange.loadgen.echo;

import org.jspecify.annotations.NullMarked;
