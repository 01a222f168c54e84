/** Seeded mutation of valid inputs, for the tests of parsers. */
@NullMarked
package com.lucerna.exchange.fuzzing;

import org.jspecify.annotations.NullMarked;
