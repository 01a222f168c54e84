/** Chooses a gateway, logs in and reconnects. Internal to the SDK. */
@NullMarked
package com.lucerna.exchange.client.connection;

import org.jspecify.annotations.NullMarked;
