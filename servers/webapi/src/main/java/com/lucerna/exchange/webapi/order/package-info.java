/** The calls that place, amend, cancel and read orders. */
@NullMarked
package com.lucerna.exchange.webapi.order;

import org.jspecify.annotations.NullMarked;
