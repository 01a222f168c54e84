/** Merges the results of all processes into one report and one promise check. */
@NullMarked
package com.lucerna.exchange.loadgen.report;

import org.jspecify.annotations.NullMarked;
