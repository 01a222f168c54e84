/** Builds engine inputs and decodes engine outputs, for tests. */
@NullMarked
package com.lucerna.exchange.reference.driver;

import org.jspecify.annotations.NullMarked;
