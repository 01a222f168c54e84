/** Keeps requests and reads until they are answered, and resends them. Internal to the SDK. */
@NullMarked
package com.lucerna.exchange.client.request;

import org.jspecify.annotations.NullMarked;
