/** The checks of {@code lucerna doctor}. */
@NullMarked
package com.lucerna.exchange.launcher.doctor;

import org.jspecify.annotations.NullMarked;
