package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OrderReason;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The results of web orders and transfers, from rules version 5. It compares whole requests where the production engine compares hashes. */
final class IdempotencyEntries {
    private record Entry(Order order, String request, ResultCode code, long expireTimeMs) {}

    private record Transfer(int ownerId, String clientId, String request, long number, long expireTimeMs) {}

    private final List<Transfer> transfers = new ArrayList<>();
    private final Deque<Entry> entries = new ArrayDeque<>();
    private final ExchangeState state;

    IdempotencyEntries(ExchangeState state) {
        this.state = state;
    }

    Optional<ResultCode> findRejection(Account account, EncodedMessage message) {
        String request = formatRequest(message);
        return entries.stream()
                .filter(entry -> entry.order.account.getHolder().id == account.id
                        && entry.order.id == 0
                        && entry.request.equals(request)
                        && !isExpired(entry))
                .map(Entry::code)
                .findFirst();
    }

    Flag compareRequest(Order order, EncodedMessage message) {
        return entries.stream()
                .filter(entry -> entry.order.id == order.id && !isExpired(entry))
                .map(entry -> entry.request.equals(formatRequest(message)) ? Flag.YES : Flag.NO)
                .findFirst()
                .orElse(Flag.NULL_VAL);
    }

    void addResult(Order order, EncodedMessage message, ResultCode code) {
        entries.addLast(new Entry(order, formatRequest(message), code, getServiceMs() + 600_000));
    }

    /** Returns the answer to a transfer that repeats {@code clientId}. */
    Optional<Outcome> findTransfer(Account owner, String clientId, EncodedMessage message) {
        return transfers.stream()
                .filter(transfer -> transfer.expireTimeMs > getServiceMs())
                .filter(transfer -> transfer.ownerId == owner.id && transfer.clientId.equals(clientId))
                .findFirst()
                .map(transfer -> transfer.request.equals(formatRequest(message))
                        ? Outcome.createFromCode(ResultCode.OK, transfer.number)
                                .withDetails(OrderReason.PLACED, Flag.YES)
                        : Outcome.createFromCode(ResultCode.ALREADY_EXISTS, transfer.number));
    }

    void addTransfer(Account owner, String clientId, EncodedMessage message, long number) {
        transfers.add(new Transfer(owner.id, clientId, formatRequest(message), number, getServiceMs() + 600_000));
    }

    boolean isFull() {
        return entries.size() + transfers.size() >= 1 << 27;
    }

    /** Rejections and transfers are orderless. */
    boolean hasRoomForOrderlessEntry(Account account) {
        List<Integer> accountIds = Stream.concat(
                        entries.stream()
                                .filter(entry -> entry.order.id == 0)
                                .map(entry -> entry.order.account.getHolder().id),
                        transfers.stream().map(Transfer::ownerId))
                .toList();
        return (!state.hasMemoryPressure && accountIds.size() < 1 << 25)
                || Collections.frequency(accountIds, account.id) < 256;
    }

    void removeExpiredEntries(int inputBytes) {
        transfers.removeIf(transfer -> transfer.expireTimeMs <= getServiceMs());
        entries.stream()
                .takeWhile(this::isExpired)
                .limit(1_024 + inputBytes / 16)
                .toList()
                .forEach(_ -> entries.removeFirst());
    }

    void moveRejections(OrderRegistry registry) {
        entries.stream()
                .filter(entry -> entry.order.id == 0 && !isExpired(entry))
                .forEach(entry -> registry.retainRejection(entry.order, entry.code));
        entries.clear();
        transfers.clear();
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
