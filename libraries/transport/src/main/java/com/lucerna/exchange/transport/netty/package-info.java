/** The Netty threads and listening sockets of the HTTP servers. */
@NullMarked
package com.lucerna.exchange.transport.netty;

import org.jspecify.annotations.NullMarked;
