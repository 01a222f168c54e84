package com.lucerna.exchange.reference.driver;

/** An implementation of the trading rules, with inputs and outputs as byte arrays. */
public interface BatchExecutor extends AutoCloseable {
    /** Executes a message list of inputs, and returns the output records. */
    byte[] executeBatch(long position, long timeMs, byte[] inputs);

    EncodedMessage answerQuery(int accountId, EncodedMessage query);

    boolean hasPendingWork();

    long getNextDeadlineMs();

    /** Returns the earliest rules version that can hold the state. */
    int getMinRulesVersion();

    void setRulesVersion(int rulesVersion);

    @Override
    void close();
}
