/** The open-loop load generator. */
@NullMarked
package com.lucerna.exchange.loadgen;

import org.jspecify.annotations.NullMarked;
