/** Times single orders, reads, proofs and claims through each interface. */
@NullMarked
package com.lucerna.exchange.loadgen.calls;

import org.jspecify.annotations.NullMarked;
