/** The gateway server. */
@NullMarked
package com.lucerna.exchange.gateway;

import org.jspecify.annotations.NullMarked;
