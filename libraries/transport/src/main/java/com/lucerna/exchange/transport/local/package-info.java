/** Links between the threads of one process. */
@NullMarked
package com.lucerna.exchange.transport.local;

import org.jspecify.annotations.NullMarked;
