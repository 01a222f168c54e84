/** What the web API needs only under rules versions 2 to 4. */
@NullMarked
package com.lucerna.exchange.webapi.legacy;

import org.jspecify.annotations.NullMarked;
