package com.lucerna.exchange.client;

import static com.lucerna.exchange.client.WireFields.checkMarketId;

import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.MessageListWriter;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexEncoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.IssueKeyEncoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RevokeKeyEncoder;
import com.lucerna.exchange.protocol.sbe.SetAccountEncoder;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsEncoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceEncoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleEncoder;
import com.lucerna.exchange.protocol.sbe.SetFeeTierEncoder;
import com.lucerna.exchange.protocol.sbe.SetInsuranceCapEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketEncoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeEncoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveEncoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedEncoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingEncoder;
import com.lucerna.exchange.protocol.sbe.SettleMarketEncoder;
import java.util.Optional;
import java.util.Set;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Administration commands that share one signature. They execute in order until one fails. */
public final class AdminCommands {
    /** Leaves room in a frame for the signature and for one more command of the largest kind. */
    private static final int FULL_LENGTH = Limits.MAX_COMMAND_LIST_BYTES - 2_000;

    private final MessageListWriter list = new MessageListWriter();

    /** Creates an account or changes its limits; 0 selects a default. */
    public AdminCommands setAccount(int accountId, int maxOpenOrders, int requestsPerSecond) {
        return append(list.begin(new SetAccountEncoder())
                .accountId(accountId)
                .maxOpenOrders(maxOpenOrders)
                .requestsPerSecond(requestsPerSecond));
    }

    /** Changes the limits of an account that exists; 0 selects a default. It needs rules version 3. */
    public AdminCommands setAccountLimits(int accountId, int maxOpenOrders, int requestsPerSecond) {
        return append(list.begin(new SetAccountLimitsEncoder())
                .accountId(accountId)
                .maxOpenOrders(maxOpenOrders)
                .requestsPerSecond(requestsPerSecond));
    }

    /** Activates a key, whose secret is {@link ApiKey#derive}. */
    public AdminCommands issueKey(int keyId, int accountId, Set<Scope> scopes) {
        IssueKeyEncoder issue = list.begin(new IssueKeyEncoder()).keyId(keyId).accountId(accountId);
        Scope.encodeScopes(scopes, issue.scopes());
        return append(issue);
    }

    public AdminCommands revokeKey(int keyId) {
        return append(list.begin(new RevokeKeyEncoder()).keyId(keyId));
    }

    /** Lists a market or changes its parameters. */
    public AdminCommands setMarket(MarketParameters market) {
        SetMarketEncoder encoder = list.begin(new SetMarketEncoder())
                .marketId(checkMarketId(market.marketId()))
                .symbol(WireFields.checkText("symbol", market.symbol(), SetMarketEncoder.symbolLength()))
                .tickSizeNanos(market.tickSizeNanos())
                .lotSizeNanos(market.lotSizeNanos())
                .makerFeePpm(market.makerFeePpm())
                .takerFeePpm(market.takerFeePpm())
                .priceBandPpm(market.priceBandPpm())
                .liquidationSlippagePpm(market.liquidationSlippagePpm())
                .liquidationPenaltyPpm(market.liquidationPenaltyPpm())
                .maxFundingRatePpm(market.maxFundingRatePpm())
                .fundingIntervalMs(market.fundingIntervalMs())
                .indexTimeoutMs(market.indexTimeoutMs())
                .impactNotional(market.impactNotional())
                .maxOrderLots(market.maxOrderLots())
                .maxPositionLots(market.maxPositionLots())
                .maxPriceTicks(market.maxPriceTicks())
                .maxOpenInterestLots(market.maxOpenInterestLots())
                .maxBasisPpm(market.maxBasisPpm())
                .minSourceCount(market.minSourceCount());
        SetMarketEncoder.TiersEncoder tiers = encoder.tiersCount(market.tiers().size());
        market.tiers()
                .forEach(
                        tier -> tiers.next().minNotional(tier.minNotional()).initialMarginPpm(tier.initialMarginPpm()));
        return append(encoder);
    }

    /**
     * Sets the largest move of the index that needs no confirmation, in a market or in all for {@code marketId} 0. A
     * {@code maxIndexMovePpm} of 0 selects the default. It needs rules version 7.
     */
    public AdminCommands setMaxIndexMove(int marketId, int maxIndexMovePpm) {
        return append(list.begin(new SetMaxIndexMoveEncoder())
                .marketId(checkMarketId(marketId))
                .maxIndexMovePpm(maxIndexMovePpm));
    }

    /** Sets the index from the sources that report about {@code priceTicks}, and drops the others' reports. It needs rules version 7. */
    public AdminCommands confirmIndex(int marketId, long priceTicks) {
        return append(list.begin(new ConfirmIndexEncoder())
                .marketId(checkMarketId(marketId))
                .priceTicks(priceTicks));
    }

    /** Sets the mode of a market, or of all markets for {@code marketId} 0. */
    public AdminCommands setMarketMode(int marketId, MarketMode mode) {
        return append(list.begin(new SetMarketModeEncoder())
                .marketId(checkMarketId(marketId))
                .mode(mode));
    }

    public AdminCommands setEpochSchedule(long anchorTimeMs, long epochLengthMs) {
        return append(list.begin(new SetEpochScheduleEncoder())
                .anchorTimeMs(anchorTimeMs)
                .epochLengthMs(epochLengthMs));
    }

    public AdminCommands settleFunding(int marketId, long ratePpb) {
        return append(list.begin(new SettleFundingEncoder())
                .marketId(checkMarketId(marketId))
                .ratePpb(ratePpb));
    }

    /** Closes every position of the market at {@code priceTicks}, cancels its orders, and then delists it. */
    public AdminCommands settleMarket(int marketId, long priceTicks) {
        return append(list.begin(new SettleMarketEncoder())
                .marketId(checkMarketId(marketId))
                .priceTicks(priceTicks));
    }

    public AdminCommands setWithdrawalsPaused(boolean isPaused) {
        return append(list.begin(new SetWithdrawalsPausedEncoder()).isPaused(isPaused ? Flag.YES : Flag.NO));
    }

    /** Lets one market draw at most {@code capPpm} of the insurance fund in a window of {@code windowMs}. */
    public AdminCommands setInsuranceCap(int capPpm, long windowMs) {
        return append(list.begin(new SetInsuranceCapEncoder()).capPpm(capPpm).windowMs(windowMs));
    }

    /** Defines or changes a fee tier from 1 to 15. A negative {@code makerFeePpm} is a rebate, and may not exceed any tier's taker rate. */
    public AdminCommands setFeeTier(int feeTier, int makerFeePpm, int takerFeePpm) {
        return append(list.begin(new SetFeeTierEncoder())
                .feeTier(feeTier)
                .makerFeePpm(makerFeePpm)
                .takerFeePpm(takerFeePpm));
    }

    /** Assigns a fee tier to an owner and its sub-accounts; 0 selects the rates of the markets. */
    public AdminCommands assignFeeTier(int accountId, int feeTier) {
        return append(
                list.begin(new AssignFeeTierEncoder()).accountId(accountId).feeTier(feeTier));
    }

    /** Sets the time from a lost connection to cancel-on-disconnect. */
    public AdminCommands setDisconnectGrace(long graceMs) {
        return append(list.begin(new SetDisconnectGraceEncoder()).graceMs(graceMs));
    }

    /** Returns the field, such as {@code takerFeePpm}, for which these commands got {@code INVALID_PARAMETER}. */
    public Optional<String> findInvalidField(CommandResult result) {
        if (result.code() != ResultCode.INVALID_PARAMETER || result.orderId() == 0) {
            return Optional.empty();
        }
        int itemOffset = 0;
        for (long index = 0; index < result.value(); index++) {
            itemOffset = MessageList.getNextItemOffset(list.getBuffer(), itemOffset);
        }
        int templateId = Messages.getTemplateId(list.getBuffer(), itemOffset + MessageList.LENGTH_BYTES);
        return Optional.of(Messages.getFieldName(templateId, (int) result.orderId()));
    }

    public int getCount() {
        return list.getMessageCount();
    }

    /** Returns whether further commands belong in another list. */
    public boolean isFull() {
        return list.getLength() >= FULL_LENGTH;
    }

    byte[] toByteArray() {
        return list.toByteArray();
    }

    private AdminCommands append(MessageEncoderFlyweight encoder) {
        list.end(encoder);
        return this;
    }
}
