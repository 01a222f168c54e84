/** A shard's links to the operators, its choice of leader, and its duty as a witness. */
@NullMarked
package com.lucerna.exchange.gateway.cluster;

import org.jspecify.annotations.NullMarked;
