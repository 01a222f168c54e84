package com.lucerna.exchange.client.history;

import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.OrderState;
import com.lucerna.exchange.client.OwnerState;
import com.lucerna.exchange.client.Queries;
import com.lucerna.exchange.config.ConfigChecks;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Blocking history reads on an {@link ExchangeClient}. A refused page is repeated until that client's timeout. */
public final class HistoryClient {
    private final ExchangeClient client;

    public HistoryClient(ExchangeClient client) {
        this.client = client;
    }

    public <T> HistoryPage<T> readPage(HistoryQuery<T> query) {
        return client.read(query::readPage);
    }

    /** Returns the owner of an account that a row names. Needs the admin scope and rules version 5. */
    public int readOwnerId(int accountId) {
        return client.read(session -> session.read(Queries.encodeOwnerQuery(accountId), OwnerState::decode))
                .ownerId();
    }

    /** Returns the pages of {@code query}, each of which is read when the stream reaches it. */
    public <T> Stream<HistoryPage<T>> readPages(HistoryQuery<T> query) {
        return Stream.iterate(
                        Optional.of(readPage(query)),
                        Optional::isPresent,
                        page -> page.flatMap(last -> Optional.ofNullable(last.nextQuery()))
                                .map(this::readPage))
                .map(Optional::orElseThrow);
    }

    /** Returns the rows of all pages. The stream throws {@link IncompleteHistoryException} if the archive lacks any. */
    public <T> Stream<T> readRows(HistoryQuery<T> query) {
        return readPages(query).flatMap(page -> checkComplete(page).rows().stream());
    }

    /**
     * Returns the latest order with {@code clientOrderId} that was placed at or after {@code fromTimeMs}. Nothing means
     * that no such order was accepted; if a gap in the archive leaves that open, it throws {@link
     * IncompleteHistoryException}.
     */
    public Optional<OrderState> findOrder(String clientOrderId, long fromTimeMs) {
        ConfigChecks.checkPattern("clientOrderId", clientOrderId, ".+");
        return readRows(HistoryQuery.ORDERS
                        .withClientOrderId(clientOrderId)
                        .withPeriod(fromTimeMs, Long.MAX_VALUE)
                        .withNewestFirst()
                        .withPageSize(1))
                .findFirst();
    }

    /** Starts an {@link AccountStream}. The listener runs on the client's thread, and must not call blocking methods. */
    public void watchAccount(long fromSequence, AccountStream.Listener listener) {
        long lastSequence = client.getAccount().sequence();
        client.call(session -> CompletableFuture.completedFuture(
                AccountStream.startStream(session, lastSequence, fromSequence, listener)));
    }

    private static <T> HistoryPage<T> checkComplete(HistoryPage<T> page) {
        if (!page.gaps().isEmpty()) {
            throw new IncompleteHistoryException(page.gaps());
        }
        return page;
    }
}
