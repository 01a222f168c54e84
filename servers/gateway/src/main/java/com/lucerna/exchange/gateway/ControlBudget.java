package com.lucerna.exchange.gateway;

import java.util.stream.Stream;

/**
 * What an owner's keys with the {@code risk} or {@code manage} scope need to stop its trading programs, which cannot spend it.
 * Thread-safe.
 *
 * @param commands for risk controls and revocations
 * @param reads for the reads that resolve their targets
 * @param resumes in place of {@link AccountBudget#resumes}
 */
record ControlBudget(TokenBucket commands, TokenBucket reads, TokenBucket resumes) {
    private static final int TOKENS_PER_SECOND = 100;

    static ControlBudget createFull(long nowNs) {
        return new ControlBudget(new TokenBucket(nowNs), new TokenBucket(nowNs), new TokenBucket(nowNs));
    }

    void setRates(long resumeRate) {
        commands.setRate(TOKENS_PER_SECOND);
        reads.setRate(TOKENS_PER_SECOND);
        resumes.setRate(resumeRate);
    }

    boolean isFull(long nowNs) {
        return Stream.of(commands, reads, resumes).allMatch(bucket -> bucket.getRefillTimeNs(nowNs) <= 0);
    }
}
