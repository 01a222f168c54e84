/** Follows the sequence numbers of subscriptions, and resumes them. Internal to the SDK. */
@NullMarked
package com.lucerna.exchange.client.stream;

import org.jspecify.annotations.NullMarked;
