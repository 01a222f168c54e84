/** The commands that create a deployment and run it on one machine. */
@NullMarked
package com.lucerna.exchange.launcher.command;

import org.jspecify.annotations.NullMarked;
