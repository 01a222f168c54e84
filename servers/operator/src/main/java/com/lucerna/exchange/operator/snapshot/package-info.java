/** Snapshots: saving, signing, registering, serving and restoring them, all off the order path. */
@NullMarked
package com.lucerna.exchange.operator.snapshot;

import org.jspecify.annotations.NullMarked;
