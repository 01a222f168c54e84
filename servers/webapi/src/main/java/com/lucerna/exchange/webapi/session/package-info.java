/** Runs SDK sessions on event loops. */
@NullMarked
package com.lucerna.exchange.webapi.session;

import org.jspecify.annotations.NullMarked;
