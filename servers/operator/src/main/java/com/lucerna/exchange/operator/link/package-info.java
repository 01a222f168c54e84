/** Frames and connections between operators, and between operators and gateways. */
@NullMarked
package com.lucerna.exchange.operator.link;

import org.jspecify.annotations.NullMarked;
