/** The registry's durable state: a hash-chained journal in two copies, and the tables derived from it. */
@NullMarked
package com.lucerna.exchange.registry.journal;

import org.jspecify.annotations.NullMarked;
