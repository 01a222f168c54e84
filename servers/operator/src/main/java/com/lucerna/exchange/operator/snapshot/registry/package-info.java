/** The calls of an operator to the settlement registry. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.registry;

import org.jspecify.annotations.NullMarked;
