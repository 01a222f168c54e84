/** The parameters, errors and JSON conventions that all calls share. */
@NullMarked
package com.lucerna.exchange.webapi.call;

import org.jspecify.annotations.NullMarked;
