/** Marks the tests that show an open bug. */
@NullMarked
package com.lucerna.exchange.expectation;

import org.jspecify.annotations.NullMarked;
