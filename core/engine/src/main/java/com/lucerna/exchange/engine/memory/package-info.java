/** Off-heap tables, indexes and copy-on-write. Nothing here knows about trading. */
@NullMarked
package com.lucerna.exchange.engine.memory;

import org.jspecify.annotations.NullMarked;
