/** Measures how well each operator can serve clients, and moves leadership to one that serves them better. */
@NullMarked
package com.lucerna.exchange.operator.leadership;

import org.jspecify.annotations.NullMarked;
