/** Authentication, and the limits on each address and API key. */
@NullMarked
package com.lucerna.exchange.webapi.access;

import org.jspecify.annotations.NullMarked;
