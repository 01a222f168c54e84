/** A small market maker on the SDK. */
@NullMarked
package com.lucerna.exchange.example;

import org.jspecify.annotations.NullMarked;
