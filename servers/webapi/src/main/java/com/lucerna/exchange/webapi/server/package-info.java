/** The HTTP and WebSocket server, and the routing of calls. */
@NullMarked
package com.lucerna.exchange.webapi.server;

import org.jspecify.annotations.NullMarked;
