/** The API of the settlement registry and its HTTP client. */
@NullMarked
package com.lucerna.exchange.settlement;

import org.jspecify.annotations.NullMarked;
