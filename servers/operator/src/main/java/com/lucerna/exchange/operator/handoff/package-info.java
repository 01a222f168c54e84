/** The blue-green handoff: log export and import between clusters, and the protocol that ends it. */
@NullMarked
package com.lucerna.exchange.operator.handoff;

import org.jspecify.annotations.NullMarked;
