/** The leader: turns gateway inputs, time and deposits into log entries, and returns verified results. */
@NullMarked
package com.lucerna.exchange.operator.sequencer;

import org.jspecify.annotations.NullMarked;
