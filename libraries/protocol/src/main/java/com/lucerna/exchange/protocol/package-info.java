/** SBE schemas, framing and result codes. */
@NullMarked
package com.lucerna.exchange.protocol;

import org.jspecify.annotations.NullMarked;
