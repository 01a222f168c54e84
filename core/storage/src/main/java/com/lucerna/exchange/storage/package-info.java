/** Log segments and snapshot files. */
@NullMarked
package com.lucerna.exchange.storage;

import org.jspecify.annotations.NullMarked;
