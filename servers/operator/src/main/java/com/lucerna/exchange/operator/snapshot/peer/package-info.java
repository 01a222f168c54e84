/** The frames of the snapshot port, and the connection to another operator. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.peer;

import org.jspecify.annotations.NullMarked;
