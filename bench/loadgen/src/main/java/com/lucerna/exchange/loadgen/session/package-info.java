/** The threads of a worker, and sessions whose every outcome passes through the checker. */
@NullMarked
package com.lucerna.exchange.loadgen.session;

import org.jspecify.annotations.NullMarked;
