package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.webapi.access.ByteRateLimiter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** What all keys of an owner share in the web API of one gateway. Thread-safe. */
final class OwnerBudgets {
    /** A trading program and its standby, whose events the account's rate limit already bounds. */
    static final int FREE_COPY_COUNT = 2;

    final CopyBudget copies = new CopyBudget();
    final ByteRateLimiter replies = ByteRateLimiter.createForReplies();

    private final ByteRateLimiter input = ByteRateLimiter.createForInput();

    /** For the keys with the {@code manage} scope, so that no other key can delay its own revocation. */
    private final ByteRateLimiter managingInput = ByteRateLimiter.createForInput();

    /** The number of user data streams of each key that has any, the oldest first, by account id and key id. */
    private final Map<Integer, Map<Integer, Integer>> streamCountsByAccountId = new HashMap<>();

    /** The groups of keys that use it. Guarded by the {@link OwnerTable}. */
    int userCount;

    ByteRateLimiter getInputBudget(byte scopes) {
        return ScopesDecoder.manage(scopes) ? managingInput : input;
    }

    void setRateLimit(int requestsPerSecond) {
        input.setRateLimit(requestsPerSecond);
        managingInput.setRateLimit(requestsPerSecond);
        replies.setRateLimit(requestsPerSecond);
    }

    synchronized void setStreamCount(int accountId, int keyId, int streamCount) {
        Map<Integer, Integer> countsByKeyId =
                streamCountsByAccountId.computeIfAbsent(accountId, _ -> new LinkedHashMap<>());
        countsByKeyId.compute(keyId, (_, _) -> streamCount == 0 ? null : streamCount);
        if (countsByKeyId.isEmpty()) {
            streamCountsByAccountId.remove(accountId);
        }
    }

    /** Returns how many of the account's free copies the keys before {@code keyId} leave. */
    synchronized int countFreeCopies(int accountId, int keyId) {
        int freeCount = FREE_COPY_COUNT;
        for (var entry :
                streamCountsByAccountId.getOrDefault(accountId, Map.of()).entrySet()) {
            if (entry.getKey() == keyId || freeCount <= 0) {
                break;
            }
            freeCount -= entry.getValue();
        }
        return Math.max(0, freeCount);
    }
}
