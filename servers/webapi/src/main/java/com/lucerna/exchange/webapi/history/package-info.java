/** Past fills. */
@NullMarked
package com.lucerna.exchange.webapi.history;

import org.jspecify.annotations.NullMarked;
