/** The settlement registry server. */
@NullMarked
package com.lucerna.exchange.registry;

import org.jspecify.annotations.NullMarked;
