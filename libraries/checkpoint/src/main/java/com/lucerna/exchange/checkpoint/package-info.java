/** Digests, Merkle proofs, signatures and certificates. */
@NullMarked
package com.lucerna.exchange.checkpoint;

import org.jspecify.annotations.NullMarked;
