/** In-memory implementations of the product's interfaces. */
@NullMarked
package com.lucerna.exchange.fakes;

import org.jspecify.annotations.NullMarked;
