package com.lucerna.exchange.operator;

import com.lucerna.exchange.consensus.RaftLog;
import com.lucerna.exchange.operator.sequencer.LogSpace;
import java.util.function.LongSupplier;

/** The log and its disk budget. Only the consensus agent uses them; the caller runs the log's own agents.
 *
 * @param damagedIndexSupplier returns 0, or the committed index through which the log must be pruned
 */
public record OperatorLog(RaftLog entries, LogSpace space, LongSupplier damagedIndexSupplier) {}
