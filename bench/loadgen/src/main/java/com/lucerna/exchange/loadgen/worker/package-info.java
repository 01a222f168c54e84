/** One worker process: its share of the clients, from the preload to the final reads. */
@NullMarked
package com.lucerna.exchange.loadgen.worker;

import org.jspecify.annotations.NullMarked;
