/** The gateway process: its command, threads, files and registry polling. */
@NullMarked
package com.lucerna.exchange.gateway.command;

import org.jspecify.annotations.NullMarked;
