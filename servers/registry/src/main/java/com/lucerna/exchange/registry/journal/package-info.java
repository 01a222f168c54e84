/** The registry's durable state: a hash-chained journal, and the tables derived from it. */
@NullMarked
package com.lucerna.exchange.registry.journal;

import org.jspecify.annotations.NullMarked;
