/** Configuration files, key files and the command-line extension point. */
@NullMarked
package com.lucerna.exchange.config;

import org.jspecify.annotations.NullMarked;
