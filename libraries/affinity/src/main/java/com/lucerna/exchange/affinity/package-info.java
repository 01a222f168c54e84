/** Gives busy threads of the order path CPUs of their own, and keeps all other threads off those. Linux only. */
@NullMarked
package com.lucerna.exchange.affinity;

import org.jspecify.annotations.NullMarked;
