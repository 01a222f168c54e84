/** The operator server. */
@NullMarked
package com.lucerna.exchange.operator;

import org.jspecify.annotations.NullMarked;
