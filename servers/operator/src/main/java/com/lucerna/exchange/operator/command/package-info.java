/** The operator as a process: its threads, files and command line. */
@NullMarked
package com.lucerna.exchange.operator.command;

import org.jspecify.annotations.NullMarked;
