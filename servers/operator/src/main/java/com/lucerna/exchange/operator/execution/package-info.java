/** The matching thread, and the ring that joins it to the consensus and feed agents. */
@NullMarked
package com.lucerna.exchange.operator.execution;

import org.jspecify.annotations.NullMarked;
