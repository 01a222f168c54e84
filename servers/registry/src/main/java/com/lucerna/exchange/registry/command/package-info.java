/** The registry's server command and the commands of its clients. */
@NullMarked
package com.lucerna.exchange.registry.command;

import org.jspecify.annotations.NullMarked;
