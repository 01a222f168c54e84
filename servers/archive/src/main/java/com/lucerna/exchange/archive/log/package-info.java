/** The archived log: compressed blocks of verified entries in segment files. */
@NullMarked
package com.lucerna.exchange.archive.log;

import org.jspecify.annotations.NullMarked;
