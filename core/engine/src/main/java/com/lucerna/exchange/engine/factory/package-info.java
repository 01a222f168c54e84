/** Assembles an engine from its state, its trading logic and its snapshot code. */
@NullMarked
package com.lucerna.exchange.engine.factory;

import org.jspecify.annotations.NullMarked;
