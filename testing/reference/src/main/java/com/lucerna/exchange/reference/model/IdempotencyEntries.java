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

    private static final long NO_EXPIRY = Long.MAX_VALUE;

    /** An empty {@code namespace} matches each. */
    record TransferKey(int ownerId, String namespace, String clientId) {
        boolean matchesKey(TransferKey other) {
            return ownerId == other.ownerId
                    && clientId.equals(other.clientId)
                    && (namespace.isEmpty() || other.namespace.isEmpty() || namespace.equals(other.namespace));
        }

        TransferKey withoutNamespace() {
            return new TransferKey(ownerId, "", clientId);
        }
    }

    private record Transfer(TransferKey key, String request, Outcome outcome, long expireTimeMs) {}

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

    /** Returns the answer to a request that repeats {@code key}. */
    Optional<Outcome> findTransfer(TransferKey key, String request) {
        return findTransfers(key)
                .findFirst()
                .map(transfer -> transfer.request.equals(request)
                        ? transfer.outcome.withDetails(OrderReason.PLACED, Flag.YES)
                        : Outcome.createFromCode(ResultCode.ALREADY_EXISTS, transfer.outcome.value()));
    }

    private Stream<Transfer> findTransfers(TransferKey key) {
        return transfers.stream()
                .filter(transfer -> transfer.expireTimeMs > getServiceMs() && transfer.key.matchesKey(key));
    }

    void addTransfer(TransferKey key, String request, Outcome outcome, boolean isPermanent) {
        transfers.add(new Transfer(
                key,
                request,
                Outcome.createFromCode(outcome.code(), outcome.value()),
                isPermanent ? NO_EXPIRY : getServiceMs() + 600_000));
    }

    boolean isAtPermanentLimit(Account account) {
        long totalCount = findPermanentTransfers().count();
        return totalCount >= 1 << 25 || countPermanentTransfers(account) >= (totalCount >= 1 << 24 ? 256 : 100_000);
    }

    boolean hasRoomForTransfer(Account account, boolean isPermanent) {
        return !isFull()
                && (isPermanent
                        ? !isAtPermanentLimit(account)
                                && (!state.hasMemoryPressure || countPermanentTransfers(account) < 256)
                        : hasRoomForOrderlessEntry(account));
    }

    private Stream<Transfer> findPermanentTransfers() {
        return transfers.stream().filter(transfer -> transfer.expireTimeMs == NO_EXPIRY);
    }

    private long countPermanentTransfers(Account account) {
        return findPermanentTransfers()
                .filter(transfer -> transfer.key.ownerId == account.id)
                .count();
    }

    /** Prepares a return to rules version 5. */
    void downgradeTransfers() {
        List<Transfer> converted = transfers.stream()
                .map(transfer -> {
                    TransferKey key = transfer.key.withoutNamespace();
                    boolean isRepeatable = transfer.outcome.code() == ResultCode.OK
                            && findTransfers(key).count() == 1;
                    return new Transfer(
                            key,
                            isRepeatable ? transfer.request : "",
                            isRepeatable ? transfer.outcome : Outcome.createFromCode(ResultCode.OK, 0),
                            transfer.expireTimeMs == NO_EXPIRY ? getServiceMs() + 600_000 : transfer.expireTimeMs);
                })
                .toList();
        transfers.clear();
        transfers.addAll(converted);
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
                        transfers.stream()
                                .filter(transfer -> transfer.expireTimeMs != NO_EXPIRY)
                                .map(transfer -> transfer.key.ownerId))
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

    static String formatRequest(EncodedMessage message) {
        return HexFormat.of().formatHex(message.toByteArray());
    }
}
