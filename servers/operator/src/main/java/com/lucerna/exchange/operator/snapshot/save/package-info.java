/** Writing snapshots, and serving them to peers while and after they are written. */
@NullMarked
package com.lucerna.exchange.operator.snapshot.save;

import org.jspecify.annotations.NullMarked;
