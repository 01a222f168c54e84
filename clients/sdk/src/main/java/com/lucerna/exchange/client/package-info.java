/** The Java SDK. */
@NullMarked
package com.lucerna.exchange.client;

import org.jspecify.annotations.NullMarked;
