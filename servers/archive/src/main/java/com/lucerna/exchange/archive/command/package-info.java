/** The archive's commands and the assembly of its server. */
@NullMarked
package com.lucerna.exchange.archive.command;

import org.jspecify.annotations.NullMarked;
