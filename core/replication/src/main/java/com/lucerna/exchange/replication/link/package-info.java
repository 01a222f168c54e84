/** Frames and connections to an operator. */
@NullMarked
package com.lucerna.exchange.replication.link;

import org.jspecify.annotations.NullMarked;
