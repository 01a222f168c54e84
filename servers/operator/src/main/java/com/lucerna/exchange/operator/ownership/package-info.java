/** Checks that the disks and keys of an operator are its own before it uses them. */
@NullMarked
package com.lucerna.exchange.operator.ownership;

import org.jspecify.annotations.NullMarked;
