/** The session of each API key, its account calls and its user data stream. */
@NullMarked
package com.lucerna.exchange.webapi.account;

import org.jspecify.annotations.NullMarked;
