/** The identity and the tunable settings of one operator. */
@NullMarked
package com.lucerna.exchange.operator.settings;

import org.jspecify.annotations.NullMarked;
