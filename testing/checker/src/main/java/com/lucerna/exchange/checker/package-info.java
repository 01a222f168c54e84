/** Checks client histories against the promises. */
@NullMarked
package com.lucerna.exchange.checker;

import org.jspecify.annotations.NullMarked;
