/** What only clusters that run the rules of an earlier release need. */
@NullMarked
package com.lucerna.exchange.operator.legacy;

import org.jspecify.annotations.NullMarked;
