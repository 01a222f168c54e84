/** Carries the events of public streams from the thread that formats them to the threads that own the connections. */
@NullMarked
package com.lucerna.exchange.webapi.stream;

import org.jspecify.annotations.NullMarked;
