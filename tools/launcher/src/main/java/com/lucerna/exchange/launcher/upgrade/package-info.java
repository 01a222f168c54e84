/** Drives a blue-green upgrade from outside: starts the new cluster, announces, aborts and retires. */
@NullMarked
package com.lucerna.exchange.launcher.upgrade;

import org.jspecify.annotations.NullMarked;
