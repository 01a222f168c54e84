package com.lucerna.exchange.consensus;

/** What a vote or a recovery compares of a node's log. */
record LogSummary(LogPosition last, Ancestry ancestry) {}
