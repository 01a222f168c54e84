/** Injects faults into real processes: their disks, their links and their engines. */
@NullMarked
package com.lucerna.exchange.faults;

import org.jspecify.annotations.NullMarked;
