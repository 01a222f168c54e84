/** The history index: an ordered key-value store that can be rebuilt from the archived log. */
@NullMarked
package com.lucerna.exchange.archive.index;

import org.jspecify.annotations.NullMarked;
