/** What the processes of a run record, and the compact file in which each hands it over. */
@NullMarked
package com.lucerna.exchange.loadgen.result;

import org.jspecify.annotations.NullMarked;
