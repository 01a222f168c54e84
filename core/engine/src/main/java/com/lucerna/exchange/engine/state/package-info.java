/** The records of the replicated state and the indexes derived from them. A record is passed as its address. */
@NullMarked
package com.lucerna.exchange.engine.state;

import org.jspecify.annotations.NullMarked;
