package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.FeedKind;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.util.concurrent.CompletableFuture;

/** The session that this gateway holds for one API key. */
final class WebAccount {
    final ApiKey key;
    final AsyncSession session;
    final UserStream stream;
    final CallTimeouts timeouts;
    long lastUseMs;

    WebAccount(SessionGroup group, SessionOptions options, UserStream stream, CallTimeouts timeouts) {
        this.timeouts = timeouts;
        this.key = options.apiKey();
        this.stream = stream;
        this.session = new AsyncSession(group, options, stream);
        session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
    }

    /** Returns the user data stream once it runs, or fails if the key may not read it. */
    CompletableFuture<UserStream> waitForStream() {
        return timeouts.limitWait(stream.getFirstSubscription()).thenApply(isAccepted -> {
            if (!isAccepted) {
                throw ApiException.fromResultCode(ResultCode.NOT_PERMITTED);
            }
            return stream;
        });
    }

    long getLogTimeMs() {
        return session.getSession().getLogTimeMs();
    }
}
