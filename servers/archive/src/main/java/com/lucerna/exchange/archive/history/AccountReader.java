package com.lucerna.exchange.archive.history;

import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AccountQueryEncoder;
import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.MarketsQueryEncoder;
import com.lucerna.exchange.protocol.sbe.MarketsReplyDecoder;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads accounts from an engine, on its thread. */
final class AccountReader {
    private static final DirectBuffer ACCOUNT_QUERY = RowMessages.encodeMessage(new AccountQueryEncoder(), _ -> {});
    private static final DirectBuffer MARKETS_QUERY = RowMessages.encodeMessage(new MarketsQueryEncoder(), _ -> {});

    private final Engine engine;
    private final UnsafeBuffer reply = new UnsafeBuffer(new byte[Engine.MAX_REPLY_LENGTH]);
    private final AccountReplyDecoder account = new AccountReplyDecoder();

    AccountReader(Engine engine) {
        this.engine = engine;
    }

    /** Returns a decoder that is valid until the next call. */
    @Nullable
    AccountReplyDecoder findAccount(int accountId) {
        engine.query(accountId, ACCOUNT_QUERY, 0, ACCOUNT_QUERY.capacity(), reply, 0);
        return Messages.getTemplateId(reply, 0) == AccountReplyDecoder.TEMPLATE_ID
                ? Messages.wrapDecoder(account, reply, 0)
                : null;
    }

    long getCash(int accountId) {
        return Objects.requireNonNull(findAccount(accountId)).cash();
    }

    /** Returns whether the order events of the present rules have no filled notional. */
    boolean lacksFilledNotional() {
        return engine.getRulesVersion() < RulesVersion.V3;
    }

    /** Returns the cash units of one lot at one tick by market, which never change. */
    Map<Integer, Long> readMarketUnits() {
        Map<Integer, Long> units = new HashMap<>();
        engine.query(0, MARKETS_QUERY, 0, MARKETS_QUERY.capacity(), reply, 0);
        for (var market :
                Messages.wrapDecoder(new MarketsReplyDecoder(), reply, 0).markets()) {
            units.put(
                    market.marketId(),
                    BigDecimal.valueOf(market.tickSizeNanos(), 6)
                            .multiply(BigDecimal.valueOf(market.lotSizeNanos(), 6))
                            .longValue());
        }
        return units;
    }

    /** Returns an array that is indexed by market id. */
    long[] readOpenInterestLots() {
        long[] lots = new long[Limits.MAX_MARKET_ID + 1];
        engine.query(0, MARKETS_QUERY, 0, MARKETS_QUERY.capacity(), reply, 0);
        for (var market :
                Messages.wrapDecoder(new MarketsReplyDecoder(), reply, 0).markets()) {
            lots[market.marketId()] = market.openInterestLots();
        }
        return lots;
    }

    IntHashSet listAccountsWithVoidedOrders() {
        var accountIds = new IntHashSet();
        for (int accountId = -1; (accountId = engine.findAccountWithVoidedOrders(accountId + 1)) >= 0; ) {
            accountIds.add(accountId);
        }
        return accountIds;
    }

    long getLastOrderId() {
        return engine.getLastOrderId();
    }

    /** Returns the first account from {@code minAccountId} on, or -1. */
    int findAccountId(int minAccountId) {
        return engine.findAccountId(minAccountId);
    }
}
