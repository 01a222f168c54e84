/** The calls that read the archives' history. */
@NullMarked
package com.lucerna.exchange.webapi.history;

import org.jspecify.annotations.NullMarked;
