/** The naive engine: the rules of docs/trading-rules.md on plain collections, with no caches. */
@NullMarked
package com.lucerna.exchange.reference.model;

import org.jspecify.annotations.NullMarked;
