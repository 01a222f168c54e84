package com.lucerna.exchange.operator.service;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.replication.state.HandoffPlan;
import com.lucerna.exchange.settlement.Deposit.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest answers of the registry, which another agent polls. The consensus agent's thread calls every method in
 * every duty cycle, and none may block or allocate.
 */
public interface RegistryFeed {
    /** A numbered deposit; the amount has 6 decimals. */
    record Deposit(
            long number,
            int accountId,
            long amount,
            @Nullable VerifyingKey ownerKey,
            @Nullable Request request) {}

    /** Sets the number of the last credited deposit, after which polling continues; -1 stops polling for deposits. */
    void setDepositCursor(long cursor);

    /** Returns up to 1,000 consecutive deposits from the last poll. Some may be credited already. */
    List<Deposit> getDeposits();

    /** Returns the announcement that was pending at the last successful poll. */
    @Nullable
    HandoffPlan getPendingAnnouncement();

    /** Returns the latest generation with a registered checkpoint, or 0 before the first successful poll. */
    int getConfirmedGeneration();

    /** Returns the number of successful polls, which rises after the two answers above are updated. */
    long getPollCount();
}
