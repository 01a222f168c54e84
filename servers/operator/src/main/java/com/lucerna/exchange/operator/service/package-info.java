/** What the order path needs from snapshots and from the registry, neither of which may block it. */
@NullMarked
package com.lucerna.exchange.operator.service;

import org.jspecify.annotations.NullMarked;
