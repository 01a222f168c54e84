package com.lucerna.exchange.client;

import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.protocol.FeeRates;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OwnerReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An owner's fee tier, sub-accounts, keys and risk controls. A sub-account sees only those that apply to it, and a key without the read scope only the fees. Amounts are cash units.
 *
 * @param feeTier 0 if the owner pays the rates of the markets
 * @param feeTiers all tiers of the exchange
 * @param keys the unrevoked keys that the owner has created
 */
public record OwnerState(
        int ownerId,
        int feeTier,
        List<FeeTier> feeTiers,
        List<SubAccount> subAccounts,
        List<Key> keys,
        List<RiskControl> controls) {

    /** A negative {@code makerFeePpm} is a rebate. */
    public record FeeTier(int feeTier, int makerFeePpm, int takerFeePpm) {}

    public record SubAccount(int accountId, String name, long createTimeMs, long cash) {}

    public record Key(
            int keyId,
            int accountId,
            int creatorKeyId,
            Set<Scope> scopes,
            @Nullable VerifyingKey publicKey) {}

    /** A limit of 0 is no limit. */
    public record RiskControl(
            RiskLevel level,
            int targetId,
            TradingState state,
            long maxOrderNotional,
            long maxPositionNotional,
            boolean preventsSelfTrades) {}

    public static OwnerState decode(DirectBuffer buffer, int offset) {
        OwnerReplyDecoder reply = Messages.wrapDecoder(new OwnerReplyDecoder(), buffer, offset);
        return new OwnerState(
                reply.ownerId(),
                reply.feeTier(),
                decodeRows(reply.feeTiers(), row -> new FeeTier(row.feeTier(), row.makerFeePpm(), row.takerFeePpm())),
                decodeRows(
                        reply.subAccounts(),
                        row -> new SubAccount(row.accountId(), row.name(), row.createTimeMs(), row.cash())),
                decodeRows(
                        reply.keys(),
                        row -> new Key(
                                row.keyId(),
                                row.accountId(),
                                row.creatorKeyId(),
                                Scope.decodeScopes(row.scopes()),
                                decodePublicKey(row))),
                decodeRows(
                        reply.controls(),
                        row -> new RiskControl(
                                row.level(),
                                row.targetId(),
                                row.state(),
                                row.maxOrderNotional(),
                                row.maxPositionNotional(),
                                row.preventsSelfTrades() == Flag.YES)));
    }

    private static @Nullable VerifyingKey decodePublicKey(OwnerReplyDecoder.KeysDecoder row) {
        byte[] key = new byte[VerifyingKey.LENGTH_BYTES];
        row.getPublicKey(key, 0, key.length);
        return Arrays.equals(key, new byte[key.length]) ? null : new VerifyingKey(key);
    }

    private static <R, T> List<T> decodeRows(Iterable<R> rows, Function<R, T> decoder) {
        List<T> values = new ArrayList<>();
        rows.forEach(row -> values.add(decoder.apply(row)));
        return List.copyOf(values);
    }

    public Optional<SubAccount> findSubAccount(String name) {
        return subAccounts.stream()
                .filter(subAccount -> subAccount.name().equals(name))
                .findFirst();
    }

    /** Returns the control of a target, which restricts nothing unless one was set. */
    public RiskControl getControl(RiskLevel level, int targetId) {
        return controls.stream()
                .filter(control -> control.level() == level && control.targetId() == targetId)
                .findFirst()
                .orElse(new RiskControl(level, targetId, TradingState.ACTIVE, 0, 0, false));
    }

    /** Returns the rates that the owner's accounts pay in {@code market}. */
    public FeeTier computeRates(MarketParameters market) {
        int makerPpm = market.makerFeePpm();
        int takerPpm = market.takerFeePpm();
        return feeTiers.stream()
                .filter(tier -> tier.feeTier() == feeTier)
                .findFirst()
                .map(tier -> new FeeTier(
                        feeTier,
                        FeeRates.computeMakerFeePpm(makerPpm, takerPpm, tier.makerFeePpm()),
                        FeeRates.computeTakerFeePpm(makerPpm, takerPpm, tier.takerFeePpm())))
                .orElse(new FeeTier(0, makerPpm, takerPpm));
    }
}
