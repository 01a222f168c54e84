/** Copies the verified log from the operators. */
@NullMarked
package com.lucerna.exchange.archive.source;

import org.jspecify.annotations.NullMarked;
