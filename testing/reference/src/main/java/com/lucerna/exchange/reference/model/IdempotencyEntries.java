package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/** The results of web orders, from rules version 5. It compares whole requests where the production engine compares hashes. */
final class IdempotencyEntries {
    private record Entry(int accountId, String request, long orderId, ResultCode code, long expireTimeMs) {}

    private final Deque<Entry> entries = new ArrayDeque<>();
    private final ExchangeState state;

    IdempotencyEntries(ExchangeState state) {
        this.state = state;
    }

    Optional<ResultCode> findResult(Account account, EncodedMessage message, long orderId) {
        String request = formatRequest(message);
        return entries.stream()
                .filter(entry -> entry.accountId == account.id
                        && entry.orderId == orderId
                        && entry.request.equals(request)
                        && !isExpired(entry))
                .map(Entry::code)
                .findFirst();
    }

    void addResult(Account account, EncodedMessage message, long orderId, ResultCode code) {
        entries.addLast(new Entry(account.id, formatRequest(message), orderId, code, getServiceMs() + 600_000));
    }

    boolean isFull() {
        return entries.size() >= 1 << 27;
    }

    boolean hasRoomForRejection(Account account) {
        List<Entry> rejections =
                entries.stream().filter(entry -> entry.orderId == 0).toList();
        return (!state.hasMemoryPressure && rejections.size() < 1 << 25)
                || rejections.stream()
                                .filter(entry -> entry.accountId == account.id)
                                .count()
                        < 256;
    }

    void removeExpiredEntries(int inputBytes) {
        entries.stream()
                .takeWhile(this::isExpired)
                .limit(1_024 + inputBytes / 16)
                .toList()
                .forEach(_ -> entries.removeFirst());
    }

    void removeAllEntries() {
        entries.clear();
    }

    private boolean isExpired(Entry entry) {
        return entry.expireTimeMs <= getServiceMs();
    }

    private long getServiceMs() {
        return state.nowMs - state.outageMs;
    }

    private static String formatRequest(EncodedMessage message) {
        return HexFormat.of().formatHex(message.toByteArray());
    }
}
