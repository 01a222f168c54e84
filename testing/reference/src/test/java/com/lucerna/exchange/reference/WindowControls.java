package com.lucerna.exchange.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.TradingState;
import com.lucerna.exchange.reference.driver.Commands;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.ExchangeDriver;
import com.lucerna.exchange.reference.driver.OwnerCommands;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Adds sub-accounts, second sessions and fee tiers to a {@link WindowHistory}. Between its batches it changes the state that windows
 * read and never write: risk controls, margin settings, market modes, marks, funding and clock offsets.
 */
final class WindowControls {
    private static final int OWNER_COUNT = 2;
    private static final int FEE_TIER_COUNT = 2;
    private static final int FIRST_MANAGER_KEY_ID = 100;

    /** {@code managerKeyId} is 0 for an account without an owner. */
    private record Trader(int accountId, int managerKeyId, List<Integer> keyIds) {}

    private final Draws draws;
    private final ExchangeDriver driver;
    private final int firstAccountId;
    private final Map<Integer, Long> marksTicks;
    private final List<Trader> traders = new ArrayList<>();

    /** It updates {@code marksTicks} when it reports a price. */
    WindowControls(Draws draws, ExchangeDriver driver, int firstAccountId, Map<Integer, Long> marksTicks) {
        this.draws = draws;
        this.driver = driver;
        this.firstAccountId = firstAccountId;
        this.marksTicks = marksTicks;
    }

    /** The first two of the {@code traderCount} existing accounts own the {@code subAccountCount} that follow them. Half of those have ids of the engine's range. */
    void createSubAccounts(int traderCount, int subAccountCount) {
        for (int index = 0; index < traderCount; index++) {
            int accountId = firstAccountId + index;
            int managerKeyId = index < OWNER_COUNT ? FIRST_MANAGER_KEY_ID + index : 0;
            if (managerKeyId != 0) {
                driver.administerExchange(Commands.encodeIssueKey(managerKeyId, accountId, OwnerCommands.OWNER_SCOPES));
                driver.logInKey(managerKeyId, false);
            }
            traders.add(new Trader(accountId, managerKeyId, List.of(accountId)));
        }
        for (int index = 0; index < subAccountCount; index++) {
            Trader owner = traders.get(index % OWNER_COUNT);
            String name = "sub" + index;
            if (index < subAccountCount / 2) {
                driver.createWithSequentialIds(() -> createSubAccount(owner, name));
            } else {
                createSubAccount(owner, name);
            }
        }
        for (int feeTier = 1; feeTier <= FEE_TIER_COUNT; feeTier++) {
            driver.administerExchange(OwnerCommands.encodeSetFeeTier(feeTier, -40 * feeTier, 100 * feeTier));
        }
        for (Trader owner : traders.subList(0, OWNER_COUNT)) {
            changeRiskLimits(owner, RiskLevel.OWNER, owner.accountId());
        }
    }

    private void createSubAccount(Trader owner, String name) {
        int accountId = createId(owner, OwnerCommands.encodeCreateSubAccount(name, 0));
        driver.sendCommand(
                owner.managerKeyId(),
                OwnerCommands.encodeTransfer(owner.accountId(), accountId, 1L << draws.drawInt(26, 40), ""));
        traders.add(new Trader(
                accountId, owner.managerKeyId(), List.of(createKey(owner, accountId), createKey(owner, accountId))));
    }

    int getAccountId(int traderIndex) {
        return traders.get(traderIndex).accountId();
    }

    int drawKeyId(int traderIndex) {
        List<Integer> keyIds = traders.get(traderIndex).keyIds();
        return keyIds.get(draws.drawInt(0, keyIds.size() - 1));
    }

    void changeState() {
        int traderIndex = draws.drawInt(0, traders.size() - 1);
        Trader trader = traders.get(traderIndex);
        int keyId = drawKeyId(traderIndex);
        int marketId = draws.drawInt(1, marksTicks.size());
        switch (draws.drawInt(0, 11)) {
            case 0, 1, 2 -> changeControl(trader, keyId);
            case 3 ->
                driver.tryAdminister(
                        OwnerCommands.encodeAssignFeeTier(trader.accountId(), draws.drawInt(0, FEE_TIER_COUNT)));
            case 4 -> driver.sendCommand(keyId, Commands.encodeLeverage(marketId, draws.drawInt(1, 20)));
            case 5 ->
                driver.sendCommand(
                        keyId,
                        Commands.encodeMarginMode(marketId, draws.pickOne(MarginMode.CROSS, MarginMode.ISOLATED)));
            case 6 ->
                driver.sendCommand(
                        keyId,
                        Commands.encodeAdjustMargin(marketId, draws.pickOne(-1L, 1L) << draws.drawInt(20, 28), ""));
            case 7 -> driver.tryAdminister(Commands.encodeSettleFunding(marketId, draws.drawInt(-3, 3) * 1_000_000L));
            case 8 -> {
                driver.tryAdminister(Commands.encodeMarketMode(
                        marketId, draws.pickOne(MarketMode.POST_ONLY, MarketMode.CANCEL_ONLY, MarketMode.HALTED)));
                reportPrice(marketId);
                driver.tryAdminister(Commands.encodeMarketMode(marketId, MarketMode.OPEN));
                reportPrice(marketId);
            }
            case 9 -> driver.setClockOffsets(-draws.drawInt(0, 200), draws.drawInt(0, 200));
            default -> reportPrice(marketId);
        }
    }

    /** A move of up to 8% liquidates accounts, and leaves resting orders outside the band. */
    private void reportPrice(int marketId) {
        long priceTicks = marksTicks.compute(
                marketId, (_, oldTicks) -> Math.max(300, Objects.requireNonNull(oldTicks) + draws.drawInt(-80, 80)));
        driver.sendCommand(firstAccountId, Commands.encodePriceReport(Map.of(marketId, priceTicks)));
    }

    private void changeControl(Trader trader, int keyId) {
        if (trader.managerKeyId() == 0) {
            return;
        }
        RiskLevel level = draws.pickOne(RiskLevel.OWNER, RiskLevel.ACCOUNT, RiskLevel.KEY);
        int ownerId = firstAccountId + trader.managerKeyId() - FIRST_MANAGER_KEY_ID;
        int targetId = level == RiskLevel.KEY ? keyId : level == RiskLevel.ACCOUNT ? trader.accountId() : ownerId;
        if (draws.drawChance(0.5)) {
            changeRiskLimits(trader, level, targetId);
        } else {
            TradingState state = draws.pickOne(
                    TradingState.ACTIVE, TradingState.ACTIVE, TradingState.REDUCE_ONLY, TradingState.BLOCKED);
            driver.sendCommand(trader.managerKeyId(), OwnerCommands.encodeTradingState(level, targetId, state));
        }
    }

    private void changeRiskLimits(Trader trader, RiskLevel level, int targetId) {
        driver.sendCommand(
                trader.managerKeyId(),
                OwnerCommands.encodeRiskLimits(
                        level,
                        targetId,
                        draws.pickOne(0L, 1L << 29),
                        draws.pickOne(0L, 1L << 31, 1L << 33),
                        level == RiskLevel.OWNER && draws.drawChance(0.5)));
    }

    private int createKey(Trader owner, int accountId) {
        int keyId = createId(owner, OwnerCommands.encodeCreateKey(accountId, OwnerCommands.READ_AND_TRADE_SCOPES, 0));
        driver.logInKey(keyId, false);
        return keyId;
    }

    private int createId(Trader owner, EncodedMessage command) {
        var result = driver.sendCommand(owner.managerKeyId(), command);
        assertThat(result.code()).isEqualTo(ResultCode.OK);
        return Math.toIntExact(result.value());
    }
}
