package com.lucerna.exchange.system.cluster;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.client.AccountState;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.history.AccountEvent;
import com.lucerna.exchange.client.history.AccountStream;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.launcher.Waits;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;

/** Records the events of a client's account from the first on. */
final class AccountRecorder implements AccountStream.Listener {
    private final ExchangeClient client;
    private final List<AccountEvent> events = new CopyOnWriteArrayList<>();

    AccountRecorder(ExchangeClient client) {
        this.client = client;
        new HistoryClient(client).watchAccount(1, this);
    }

    @Override
    public void onEvent(AccountEvent event) {
        events.add(event);
    }

    @Override
    public void onMissingEvents(long firstSequence, long lastSequence) {
        // readEvents finds the gap in the sequence numbers.
    }

    /** Returns the events up to a read of the account, after checking that they are complete and add up to its cash. */
    List<AccountEvent> readEvents() {
        AccountState account = client.getAccount();
        Waits.waitUntil(
                "the stream has reached sequence=" + account.sequence(),
                TIMEOUT,
                () -> !events.isEmpty() && events.getLast().sequence() >= account.sequence());
        List<AccountEvent> prefix = events.stream()
                .filter(event -> event.sequence() <= account.sequence())
                .toList();
        assertThat(prefix.stream().map(AccountEvent::sequence))
                .isEqualTo(LongStream.rangeClosed(1, account.sequence()).boxed().toList());
        assertThat(prefix.stream().mapToLong(AccountRecorder::getCashChange).sum())
                .as("the sum of the events of accountId=%d", account.accountId())
                .isEqualTo(account.cash());
        return prefix;
    }

    <T extends AccountEvent> List<T> readEvents(Class<T> type) {
        return readEvents().stream().filter(type::isInstance).map(type::cast).toList();
    }

    private static long getCashChange(AccountEvent event) {
        return switch (event) {
            case AccountEvent.Fill fill -> fill.realizedPnl() - fill.fee();
            case AccountEvent.BalanceChange change -> change.amount();
            default -> 0;
        };
    }
}
