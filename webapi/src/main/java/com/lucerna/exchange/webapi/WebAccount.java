package com.lucerna.exchange.webapi;

import com.lucerna.exchange.client.AsyncSession;
import com.lucerna.exchange.client.SessionGroup;
import com.lucerna.exchange.client.SessionOptions;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.sbe.FeedKind;

/** The session that this gateway holds for one API key. */
final class WebAccount {
    final ApiKey key;
    final AsyncSession session;
    final UserStream stream;
    long lastUseMs;
    String listenKey = "";
    long listenKeyExpiryMs;

    WebAccount(SessionGroup group, SessionOptions options, UserStream stream) {
        this.key = options.apiKey();
        this.stream = stream;
        this.session = new AsyncSession(group, options, stream);
        session.getSession().subscribe(FeedKind.ACCOUNT, 0, 0);
    }

    long getLogTimeMs() {
        return session.getSession().getLogTimeMs();
    }
}
