/** The bound on the memory that web clients can make a gateway hold. */
@NullMarked
package com.lucerna.exchange.webapi.memory;

import org.jspecify.annotations.NullMarked;
