package com.lucerna.exchange.reference.model;

import com.lucerna.exchange.protocol.sbe.KeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerReplyEncoder;
import com.lucerna.exchange.protocol.sbe.PublicKeyReplyEncoder;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The replies to {@code OwnerQuery} and {@code KeyQuery}. */
final class OwnerReplies {
    private final ExchangeState state;
    private final Ownership ownership;

    OwnerReplies(ExchangeState state) {
        this.state = state;
        ownership = state.ownership;
    }

    private Stream<ExchangeState.Key> findUnrevokedKeys(int ownerId) {
        return ownership.findCreatedKeys(ownerId).filter(key -> !state.revokedKeyIds.contains(key.id()));
    }

    KeyReplyEncoder describeKey(int accountId, int keyId, KeyReplyEncoder reply) {
        Rejection.require(findUnrevokedKeys(accountId).anyMatch(key -> key.id() == keyId), ResultCode.UNKNOWN_KEY);
        return reply.keyId(keyId).creatorKeyId(ownership.creatorKeyIds.getOrDefault(keyId, 0));
    }

    PublicKeyReplyEncoder describePublicKey(int keyId, PublicKeyReplyEncoder reply) {
        Rejection.require(
                ownership.publicKeys.containsKey(keyId) && !state.revokedKeyIds.contains(keyId),
                ResultCode.UNKNOWN_KEY);
        byte[] exchangeId = state.exchangeId.getBytes(StandardCharsets.UTF_8);
        return reply.keyId(keyId)
                .accountId(Objects.requireNonNull(state.keys.get(keyId)).account().id)
                .putPublicKey(getPublicKey(keyId), 0, 32)
                .putExchangeId(exchangeId, 0, exchangeId.length);
    }

    private byte[] getPublicKey(int keyId) {
        return HexFormat.of().parseHex(ownership.publicKeys.getOrDefault(keyId, "00".repeat(32)));
    }

    OwnerReplyEncoder describeOwner(Account account, OwnerReplyEncoder reply) {
        int ownerId = ownership.getOwnerId(account.id);
        List<Account> visibleAccounts = ownership.listAccounts(
                new Ownership.Target(ownerId == account.id ? RiskLevel.OWNER : RiskLevel.ACCOUNT, account.id));
        var tierRows =
                reply.ownerId(ownerId).feeTier(ownership.getFeeTier(account.id)).feeTiersCount(ownership.tiers.size());
        ownership.tiers.forEach((feeTier, tier) ->
                tierRows.next().feeTier(feeTier).makerFeePpm(tier.makerPpm()).takerFeePpm(tier.takerPpm()));

        List<Ownership.SubAccount> subAccounts = ownership.listSubAccounts(ownerId).stream()
                .filter(subAccount -> visibleAccounts.contains(state.getAccount(subAccount.id())))
                .toList();
        var accountRows = reply.subAccountsCount(subAccounts.size());
        for (Ownership.SubAccount subAccount : subAccounts) {
            accountRows
                    .next()
                    .accountId(subAccount.id())
                    .name(subAccount.name())
                    .createTimeMs(subAccount.createTimeMs())
                    .cash(state.getAccount(subAccount.id()).computeTotalCash());
        }

        List<ExchangeState.Key> keys = findUnrevokedKeys(ownerId)
                .filter(key -> visibleAccounts.contains(key.account()))
                .toList();
        var keyRows = reply.keysCount(keys.size());
        for (ExchangeState.Key key : keys) {
            keyRows.next()
                    .keyId(key.id())
                    .putPublicKey(getPublicKey(key.id()), 0, 32)
                    .accountId(key.account().id)
                    .creatorKeyId(ownership.creatorKeyIds.getOrDefault(key.id(), 0));
            reply.buffer().putByte(keyRows.scopes().offset(), key.scopes());
        }
        describeControls(visibleAccounts, reply);
        return reply;
    }

    private void describeControls(List<Account> visibleAccounts, OwnerReplyEncoder reply) {
        int ownerId = ownership.getOwnerId(visibleAccounts.getFirst().id);
        List<Ownership.Target> targets = Stream.concat(
                        ownership.tradingStates.keySet().stream(), ownership.limits.keySet().stream())
                .distinct()
                .filter(target -> ownership.getTradingState(target) != TradingState.ACTIVE
                        || !ownership.getLimits(target).equals(Ownership.NotionalLimits.NONE))
                .filter(target ->
                        ownership.getOwnerId(ownership.listAccounts(target).getFirst().id) == ownerId)
                .sorted(Comparator.comparing(Ownership.Target::level).thenComparingInt(Ownership.Target::id))
                .limit(16_384)
                .filter(target -> !Collections.disjoint(ownership.listAccounts(target), visibleAccounts))
                .toList();
        var rows = reply.controlsCount(targets.size());
        for (Ownership.Target target : targets) {
            Ownership.NotionalLimits limits = ownership.getLimits(target);
            rows.next()
                    .level(target.level())
                    .targetId(target.id())
                    .state(ownership.getTradingState(target))
                    .maxOrderNotional(limits.maxOrder())
                    .maxPositionNotional(limits.maxPosition())
                    .preventsSelfTrades(limits.preventsSelfTrades());
        }
    }
}
