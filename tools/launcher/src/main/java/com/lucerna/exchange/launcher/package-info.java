/** Creates deployments and runs them on one machine. */
@NullMarked
package com.lucerna.exchange.launcher;

import org.jspecify.annotations.NullMarked;
