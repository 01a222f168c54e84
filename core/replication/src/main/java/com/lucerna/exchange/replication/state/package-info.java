/** The replicated state of an operator: log entries, the cluster state, and how an entry changes it. */
@NullMarked
package com.lucerna.exchange.replication.state;

import org.jspecify.annotations.NullMarked;
