/** A directory of files whose writes are durable when they return. */
@NullMarked
package com.lucerna.exchange.volume;

import org.jspecify.annotations.NullMarked;
