package com.lucerna.exchange.benchmarks.engine;

import static com.lucerna.exchange.benchmarks.engine.ExchangeDriver.CASH_UNIT;
import static com.lucerna.exchange.benchmarks.engine.Workload.MARKET_COUNT;

import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.CreateSubAccountEncoder;
import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.MarginMode;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeEncoder;
import com.lucerna.exchange.protocol.sbe.SetFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.SetLeverageEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarginModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.TransferEncoder;
import java.util.Set;

/** Creates the senders of a {@link ReferenceWorkload} with the settings of its {@link Feature}s. A sender's id is that of its key. */
final class FeatureSetup {
    private static final int SUB_ACCOUNTS_PER_OWNER = 8;
    private static final int FIRST_OWNER_ID = 1_000_000;
    private static final int POPULAR_MARKET_COUNT = MARKET_COUNT / 3;
    private static final int HALTED_MARKET_ID = 20;
    private static final int FEE_TIER = 1;
    /** No order of the mixes reaches it. */
    private static final long MAX_NOTIONAL = 500_000_000 * CASH_UNIT;

    private final ExchangeDriver driver;
    private final Set<Feature> features;

    FeatureSetup(ExchangeDriver driver, Set<Feature> features) {
        this.driver = driver;
        this.features = features;
    }

    /** Returns the sender that trades in an account. */
    static int getSenderId(int accountId) {
        return Limits.isEngineId(accountId) ? accountId - Limits.FIRST_ENGINE_ID : accountId;
    }

    void beginSetUp() {
        if (features.contains(Feature.FEE_TIERS)) {
            driver.administer(
                    new SetFeeTierEncoder(),
                    tier -> tier.feeTier(FEE_TIER).makerFeePpm(50).takerFeePpm(400));
        }
    }

    /** Senders must be created in ascending order, without gaps. The sender is usable after the next batch. */
    void createSender(int senderId, long cash, boolean isMaker) {
        int slot = features.contains(Feature.WEB_ORDERS) ? Limits.FIRST_WEB_SLOT : 0;
        if (features.contains(Feature.SUB_ACCOUNTS)) {
            driver.createSession(senderId, createSubAccount(senderId, cash), slot);
        } else {
            driver.createAccount(senderId, cash);
            driver.createSession(senderId, senderId, slot);
            configureOwner(senderId);
        }
        configureSender(senderId, isMaker);
    }

    private int createSubAccount(int senderId, long cash) {
        int senderIndex = senderId - ExchangeDriver.FIRST_ACCOUNT_ID;
        int ownerId = FIRST_OWNER_ID + senderIndex / SUB_ACCOUNTS_PER_OWNER;
        if (senderIndex % SUB_ACCOUNTS_PER_OWNER == 0) {
            driver.createTrader(ownerId, 0);
            configureOwner(ownerId);
        }
        int accountId = Limits.FIRST_ENGINE_ID + senderId;
        driver.depositCash(ownerId, cash);
        driver.sendCommand(
                ownerId,
                new CreateSubAccountEncoder(),
                command -> command.minId(accountId).name("s" + senderId));
        driver.sendCommand(
                ownerId,
                new TransferEncoder(),
                command -> command.sourceAccountId(ownerId)
                        .targetAccountId(accountId)
                        .amount(cash)
                        .clientTransferId(""));
        return accountId;
    }

    private void configureOwner(int ownerId) {
        if (features.contains(Feature.FEE_TIERS)) {
            driver.administer(
                    new AssignFeeTierEncoder(),
                    command -> command.accountId(ownerId).feeTier(FEE_TIER));
        }
        if (features.contains(Feature.RISK_LIMITS)) {
            driver.sendCommand(
                    ownerId,
                    new SetRiskLimitsEncoder(),
                    command -> command.level(RiskLevel.OWNER)
                            .targetId(ownerId)
                            .maxOrderNotional(MAX_NOTIONAL)
                            .maxPositionNotional(MAX_NOTIONAL)
                            .preventsSelfTrades(Flag.YES));
        }
    }

    private void configureSender(int senderId, boolean isMaker) {
        if (features.contains(Feature.SESSION_SCOPE)) {
            driver.sendCommand(
                    senderId, new SetDisconnectScopeEncoder(), command -> command.scope(DisconnectScope.SESSION));
        }
        for (int id = 1; id <= (isMaker ? MARKET_COUNT : POPULAR_MARKET_COUNT); id++) {
            int marketId = id;
            if (features.contains(Feature.CHOSEN_LEVERAGE)) {
                driver.sendCommand(
                        senderId,
                        new SetLeverageEncoder(),
                        command -> command.marketId(marketId).leverage(10));
            }
            if (features.contains(Feature.ISOLATED_MARGIN) && !isMaker) {
                driver.sendCommand(
                        senderId,
                        new SetMarginModeEncoder(),
                        command -> command.marketId(marketId).marginMode(MarginMode.ISOLATED));
            }
        }
    }

    void finishSetUp() {
        if (features.contains(Feature.HALTED_MARKET)) {
            driver.administer(
                    new SetMarketModeEncoder(),
                    command -> command.marketId(HALTED_MARKET_ID).mode(MarketMode.HALTED));
        }
    }
}
