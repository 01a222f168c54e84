package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.sequencer.LogSpace;

/** The log and its disk budget. Only the consensus agent uses them; the caller runs the log's own agents. */
public record OperatorLog(RaftLog entries, LogSpace space) {}
