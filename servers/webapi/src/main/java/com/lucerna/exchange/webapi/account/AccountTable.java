package com.lucerna.exchange.webapi.account;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.transport.fairness.SourceQuota;
import com.lucerna.exchange.webapi.call.ApiException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.EpochClock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a session for each API key in use on one thread. Beyond the limit a key that has logged in replaces another, preferably an idle one, of the
 * owner that has the most. Logins and calls in flight may exceed the limit for a while, so that they do not replace each other. No
 * operation scans the sessions.
 */
final class AccountTable {
    private static final long IDLE_TIMEOUT_MS = TimeUnit.MINUTES.toMillis(5);

    /** Each login is a log entry, so the calls with a revoked key share its failure for this long. */
    private static final long MIN_LOGIN_INTERVAL_MS = 1_000;

    /** From this many sessions beyond the limit, even a login or a call in flight is replaced. */
    private static final int MAX_EXCESS_SESSION_COUNT = 1_000;

    /** The calls in flight of an owner with at most this many sessions are replaced only then. */
    private static final int RESERVED_SESSIONS_PER_OWNER = 32;

    /** If this many of the least recently used sessions await an answer, the later ones are taken to do so too. */
    private static final int MAX_BUSY_SKIP_COUNT = 32;

    private static final String REPLACEMENT_REASON = "the gateway needs this session for another API key";

    private final Int2ObjectHashMap<WebAccount> accountsByKeyId = new Int2ObjectHashMap<>();

    // Each account is in exactly one of these sets, which start with the least recently used.
    private final SequencedSet<WebAccount> loggingInAccounts = new LinkedHashSet<>();
    private final SequencedSet<WebAccount> streamlessAccounts = new LinkedHashSet<>();
    private final SequencedSet<WebAccount> streamingAccounts = new LinkedHashSet<>();
    private final SequencedSet<WebAccount> closedAccounts = new LinkedHashSet<>();

    /** The streamless and the streaming accounts. */
    private final SourceQuota<WebAccount> accountsByOwner = new SourceQuota<>(Integer.MAX_VALUE);

    private final Function<ApiKey, WebAccount> accountFactory;
    private final EpochClock clock;
    private final int maxSessions;

    AccountTable(Function<ApiKey, WebAccount> accountFactory, EpochClock clock, int maxSessions) {
        this.accountFactory = accountFactory;
        this.clock = clock;
        this.maxSessions = maxSessions;
    }

    /** Only a command replaces an owner's only session in use. Otherwise streams that reconnect would replace each other. */
    WebAccount openAccount(ApiKey key, boolean isCommand) {
        long nowMs = clock.time();
        WebAccount account = accountsByKeyId.get(key.keyId());
        if (account != null && account.isClosed() && Math.abs(nowMs - account.createTimeMs) >= MIN_LOGIN_INTERVAL_MS) {
            closeAccount(account, "the session has ended");
            account = null;
        }
        if (account == null) {
            admitKey(isCommand);
            account = addAccount(key, nowMs);
        } else if (streamlessAccounts.remove(account)) {
            streamlessAccounts.add(account);
        }
        account.lastUseMs = nowMs;
        return account;
    }

    private WebAccount addAccount(ApiKey key, long nowMs) {
        WebAccount account = accountFactory.apply(key);
        account.createTimeMs = nowMs;
        accountsByKeyId.put(key.keyId(), account);
        loggingInAccounts.add(account);
        account.setStateListener(() -> classifyAccount(account));
        var _ = account.session.getFirstLogin().thenRun(this::closeExcessAccounts);
        return account;
    }

    private void classifyAccount(WebAccount account) {
        if (!removeFromSets(account)) {
            return;
        }
        if (account.isClosed()) {
            accountsByOwner.removeItem(account);
            closedAccounts.add(account);
            return;
        }
        if (account.ownerId == 0) {
            account.ownerId = account.getOwnerId();
            accountsByOwner.addItem(account.ownerId, account);
        }
        account.lastUseMs = clock.time();
        (account.hasStream() ? streamingAccounts : streamlessAccounts).add(account);
    }

    private boolean removeFromSets(WebAccount account) {
        return streamlessAccounts.remove(account)
                || streamingAccounts.remove(account)
                || loggingInAccounts.remove(account)
                || closedAccounts.remove(account);
    }

    private int getLoggedInCount() {
        return streamlessAccounts.size() + streamingAccounts.size();
    }

    private void admitKey(boolean isCommand) {
        if (!isCommand
                && getLoggedInCount() + loggingInAccounts.size() >= maxSessions
                && findUnbusyAccount(streamlessAccounts) == null
                && accountsByOwner.findExcessItem(1) == null) {
            throw new ApiException(
                    ApiException.REFUSED, "All of this gateway's max_sessions are in use by different owners.");
        }
        if (accountsByKeyId.size() >= maxSessions + MAX_EXCESS_SESSION_COUNT) {
            WebAccount replaced = closedAccounts.isEmpty() ? selectReplacedAccount() : closedAccounts.getFirst();
            closeAccount(replaced != null ? replaced : selectBusyAccount(), REPLACEMENT_REASON);
        }
    }

    private void closeExcessAccounts() {
        while (getLoggedInCount() > maxSessions) {
            WebAccount replaced = selectReplacedAccount();
            if (replaced == null) {
                return;
            }
            closeAccount(replaced, REPLACEMENT_REASON);
        }
    }

    private @Nullable WebAccount selectReplacedAccount() {
        WebAccount excess = accountsByOwner.findExcessItem(1);
        if (excess != null && !excess.isBusy() && !excess.hasStream()) {
            return excess;
        }
        WebAccount replaced = findUnbusyAccount(streamlessAccounts);
        if (replaced == null && excess != null) {
            replaced = accountsByOwner.getItemCount(excess.ownerId) > RESERVED_SESSIONS_PER_OWNER
                    ? excess
                    : accountsByOwner.findOldestItem(excess.ownerId, account -> !account.isBusy());
        }
        return replaced != null ? replaced : findUnbusyAccount(streamingAccounts);
    }

    private WebAccount selectBusyAccount() {
        WebAccount excess = accountsByOwner.findExcessItem(0);
        return excess == null || loggingInAccounts.size() > accountsByOwner.getItemCount(excess.ownerId)
                ? loggingInAccounts.getFirst()
                : excess;
    }

    private static @Nullable WebAccount findUnbusyAccount(SequencedSet<WebAccount> accounts) {
        return accounts.stream()
                .limit(MAX_BUSY_SKIP_COUNT)
                .filter(account -> !account.isBusy())
                .findFirst()
                .orElse(null);
    }

    private void closeAccount(WebAccount account, String reason) {
        if (!removeFromSets(account) || !account.equals(accountsByKeyId.remove(account.keyId))) {
            throw new IllegalStateException("keyId=" + account.keyId + " is not in the table");
        }
        accountsByOwner.removeItem(account);
        account.closeSession(reason);
    }

    void closeIdleAccounts() {
        closeExcessAccounts();
        while (!closedAccounts.isEmpty()) {
            closeAccount(closedAccounts.getFirst(), "the session has ended");
        }
        while (!streamlessAccounts.isEmpty()
                && clock.time() - streamlessAccounts.getFirst().lastUseMs > IDLE_TIMEOUT_MS) {
            closeAccount(streamlessAccounts.getFirst(), "the session has ended");
        }
    }
}
