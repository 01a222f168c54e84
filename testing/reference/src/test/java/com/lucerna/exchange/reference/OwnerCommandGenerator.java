package com.lucerna.exchange.reference;

import com.lucerna.exchange.protocol.sbe.AccountReplyDecoder;
import com.lucerna.exchange.protocol.sbe.KeyQueryEncoder;
import com.lucerna.exchange.protocol.sbe.OwnerAction;
import com.lucerna.exchange.protocol.sbe.OwnerReplyDecoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.reference.driver.BatchExecutor;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import com.lucerna.exchange.reference.driver.Queries;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Draws the commands of owners and of fee tiers, guided by the executor's replies. */
final class OwnerCommandGenerator {
    private final Draws draws;
    private final CommandGenerator amounts;
    private final BatchExecutor executor;

    OwnerCommandGenerator(Draws draws, CommandGenerator amounts, BatchExecutor executor) {
        this.draws = draws;
        this.amounts = amounts;
        this.executor = executor;
    }

    /** Returns the accounts of the keys that an existing owner has created, by key id. */
    Map<Integer, Integer> readCreatedKeys(int ownerId) {
        return readOwner(ownerId, new ArrayList<>());
    }

    private Map<Integer, Integer> readOwner(int ownerId, List<Integer> subAccountIds) {
        OwnerReplyDecoder reply =
                executor.answerQuery(ownerId, OwnerCommands.OWNER_QUERY).decodeAs(OwnerReplyDecoder.class);
        Map<Integer, Integer> accountsByKeyId = new TreeMap<>();
        reply.feeTiers().forEach(_ -> {});
        reply.subAccounts().forEach(row -> subAccountIds.add(row.accountId()));
        reply.keys().forEach(row -> accountsByKeyId.put(row.keyId(), row.accountId()));
        return accountsByKeyId;
    }

    /** The command sometimes names {@code otherId}, which may be another owner's account or key. */
    EncodedMessage drawCommand(int ownerId, int ownerKeyId, int otherId) {
        List<Integer> accountIds = new ArrayList<>(List.of(ownerId));
        List<Integer> keyIds = new ArrayList<>(readOwner(ownerId, accountIds).keySet());
        keyIds.add(ownerKeyId);
        int accountId = drawId(accountIds, otherId);
        int keyId = drawId(keyIds, otherId);
        executor.answerQuery(accountId, OwnerCommands.OWNER_QUERY);
        executor.answerQuery(
                accountId, EncodedMessage.encodeMessage(new KeyQueryEncoder(), query -> query.keyId(keyId)));
        RiskLevel level = draws.pickOne(RiskLevel.OWNER, RiskLevel.ACCOUNT, RiskLevel.KEY);
        int targetId = switch (level) {
            case OWNER -> drawId(List.of(ownerId), accountId);
            case ACCOUNT -> accountId;
            default -> keyId;
        };
        return switch (draws.drawInt(0, keyIds.size() < 3 ? 3 : 15)) {
            case 0 ->
                OwnerCommands.encodeCreateSubAccount(
                        draws.drawChance(0.85)
                                ? "a" + draws.drawInt(0, 3)
                                : draws.pickOne("", "owner", "owner2", "1a", "a b", "a\0b", "Z-_".repeat(8)),
                        draws.pickOne(0, 0, 0, 0, -1, 70_000, 16_000_100, 23_999_999, 67_108_864));
            case 1 ->
                OwnerCommands.encodeCreateKey(
                        accountId,
                        draws.drawChance(0.8)
                                ? OwnerCommands.READ_AND_TRADE_SCOPES
                                : draws.pickOne(0, 0b100011, draws.drawInt(0, 255)),
                        draws.pickOne(0, 0, 0, 0, -1, 5_000, 16_000_100, 23_999_999, 67_108_864));
            case 2, 4, 5 -> drawTransfer(ownerId, accountId);
            case 3, 6 -> drawTransfer(accountId, drawId(accountIds, otherId));
            case 7 -> OwnerCommands.encodeDeleteKey(draws.pickOne(keyId, otherId));
            case 10 ->
                OwnerCommands.encodeRiskUpdate(
                        level,
                        targetId,
                        drawLimit(),
                        drawLimit(),
                        draws.drawChance(level == RiskLevel.OWNER ? 0.7 : 0.05),
                        draws.drawInt(0, 7));
            case 8, 9 ->
                OwnerCommands.encodeRiskLimits(
                        level,
                        targetId,
                        drawLimit(),
                        drawLimit(),
                        draws.drawChance(level == RiskLevel.OWNER ? 0.7 : 0.05));
            default ->
                OwnerCommands.encodeTradingState(
                        level,
                        targetId,
                        draws.drawChance(0.75)
                                ? TradingState.ACTIVE
                                : draws.pickOne(TradingState.REDUCE_ONLY, TradingState.BLOCKED));
        };
    }

    EncodedMessage drawSignedRequest(int ownerId, long timeMs, int otherId) {
        List<Integer> accountIds = new ArrayList<>(List.of(ownerId));
        List<Integer> keyIds = new ArrayList<>(readOwner(ownerId, accountIds).keySet());
        keyIds.add(ownerId);
        OwnerAction action = OwnerAction.get((short) draws.drawInt(0, 3));
        return draws.corruptMessage(OwnerCommands.signOwnerRequest(
                ownerId,
                timeMs + draws.drawInt(0, 50),
                action,
                request -> request.accountId(drawId(accountIds, otherId))
                        .targetId(drawId(action == OwnerAction.REVOKE_KEY ? keyIds : accountIds, otherId))
                        .amount(amounts.drawCashAmount())
                        .publicKey(0, (short) draws.drawInt(0, 1))
                        .scopes()
                        .read(true)
                        .trade(true)));
    }

    private int drawId(List<Integer> ids, int otherId) {
        return draws.distortInt(draws.drawChance(0.93) ? draws.pickElement(ids) : otherId);
    }

    private long drawLimit() {
        return draws.pickOne(0, 0, 5, 30) * amounts.drawCashAmount();
    }

    private EncodedMessage drawTransfer(int sourceId, int targetId) {
        long withdrawable =
                executor.answerQuery(sourceId, Queries.ACCOUNT).createDecoder() instanceof AccountReplyDecoder source
                        ? source.withdrawable()
                        : 1;
        return OwnerCommands.encodeTransfer(
                sourceId,
                targetId,
                draws.drawChance(0.8)
                        ? amounts.drawCashAmount()
                        : draws.pickOne(withdrawable, withdrawable + 1, 1L, 1L),
                draws.pickOne("", "", "t", amounts.drawClientOrderId()));
    }

    EncodedMessage drawFeeCommand(int accountId) {
        int feeTier = draws.distortInt(draws.pickOne(0, 1, 1, 2, 15, 16));
        return draws.drawChance(0.6)
                ? OwnerCommands.encodeAssignFeeTier(accountId, feeTier)
                : OwnerCommands.encodeSetFeeTier(
                        feeTier,
                        draws.distortInt(draws.pickOne(-400, -111, -20, 0, 50, 10_000)),
                        draws.distortInt(draws.pickOne(0, 20, 111, 400, 10_000)));
    }
}
