package com.lucerna.exchange.reference.model;

import static com.lucerna.exchange.reference.model.Arithmetic.multiply;
import static com.lucerna.exchange.reference.model.Rejection.checkField;
import static com.lucerna.exchange.reference.model.Rejection.require;

import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.engine.SignatureVerifier;
import com.lucerna.exchange.protocol.AdminSignatureInput;
import com.lucerna.exchange.protocol.OutputRecord;
import com.lucerna.exchange.protocol.sbe.AccountChangedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.AssignFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.ConfirmIndexDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.IssueKeyDecoder;
import com.lucerna.exchange.protocol.sbe.KeyRevokedOutputEncoder;
import com.lucerna.exchange.protocol.sbe.MarketMode;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import com.lucerna.exchange.protocol.sbe.RevokeKeyDecoder;
import com.lucerna.exchange.protocol.sbe.SessionEndReason;
import com.lucerna.exchange.protocol.sbe.SetAccountDecoder;
import com.lucerna.exchange.protocol.sbe.SetAccountLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectGraceDecoder;
import com.lucerna.exchange.protocol.sbe.SetEpochScheduleDecoder;
import com.lucerna.exchange.protocol.sbe.SetFeeTierDecoder;
import com.lucerna.exchange.protocol.sbe.SetInsuranceCapDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketDecoder;
import com.lucerna.exchange.protocol.sbe.SetMarketModeDecoder;
import com.lucerna.exchange.protocol.sbe.SetMaxIndexMoveDecoder;
import com.lucerna.exchange.protocol.sbe.SetWithdrawalsPausedDecoder;
import com.lucerna.exchange.protocol.sbe.SettleFundingDecoder;
import com.lucerna.exchange.protocol.sbe.SettleMarketDecoder;
import com.lucerna.exchange.reference.driver.EncodedMessage;
import com.lucerna.exchange.reference.driver.MarketParameters;
import java.math.BigInteger;
import java.util.List;

/** Checks and runs the administrator's signed commands. */
final class Administration {
    private static final long MAX_NOTIONAL = 1L << 53;
    private static final long DAY_MS = 86_400_000;

    private final ExchangeState state;

    private final EventWriter events;
    private final Sessions sessions;
    private final Pricing pricing;
    private final Genesis genesis;
    private final SignatureVerifier verifier;

    Administration(
            ExchangeState state,
            EventWriter events,
            Sessions sessions,
            Pricing pricing,
            Genesis genesis,
            SignatureVerifier verifier) {

        this.state = state;

        this.events = events;
        this.sessions = sessions;
        this.pricing = pricing;
        this.genesis = genesis;
        this.verifier = verifier;
    }

    Outcome runSignedCommands(int senderKeyId, AdministerDecoder request) {
        byte[] signature = new byte[AdministerDecoder.signatureLength()];
        request.getSignature(signature, 0, signature.length);
        byte[] list = new byte[request.commandsLength()];
        request.getCommands(list, 0, list.length);
        List<EncodedMessage> commands =
                EncodedMessage.splitList(list).orElseThrow(() -> new Rejection(ResultCode.MALFORMED));
        require(request.adminSequence() > state.adminSequence, ResultCode.STALE_ADMIN_SEQUENCE);
        byte[] signedBytes = AdminSignatureInput.encode(genesis.getExchangeId(), request.adminSequence(), list);
        require(
                verifier.verifySignature(genesis.getAdminPublicKey(), signedBytes, signature),
                ResultCode.BAD_SIGNATURE);
        require(
                !state.hasRules(RulesVersion.V3)
                        || request.adminSequence() - 1 <= 1L << 62
                        || request.adminSequence() - 1 == state.adminSequence,
                ResultCode.LIMIT_EXCEEDED);
        state.adminSequence = request.adminSequence();
        for (int index = 0; index < commands.size(); index++) {
            try {
                require(
                        !state.hasRules(RulesVersion.V7) || state.adminOutputCount < state.outputBudget,
                        ResultCode.LIMIT_EXCEEDED);
                int previousCount = state.outputCount;
                runCommand(senderKeyId, commands.get(index));
                state.adminOutputCount += state.outputCount - previousCount;
            } catch (Rejection rejection) {
                return Outcome.describeRejection(
                        rejection.getCode(), state.hasRules(RulesVersion.V3) ? rejection.getFieldId() : 0, index);
            }
        }
        return Outcome.createFromCode(ResultCode.OK, commands.size());
    }

    private void runCommand(int senderKeyId, EncodedMessage message) {
        switch (MessageValidator.decodeWellFormed(message, state.rulesVersion)) {
            case SetAccountDecoder command -> setAccount(command);
            case SetAccountLimitsDecoder command ->
                setLimits(
                        state.getAccount(command.accountId()).id, command.maxOpenOrders(), command.requestsPerSecond());
            case IssueKeyDecoder command -> issueKey(command);
            case RevokeKeyDecoder command -> {
                ExchangeState.Key key = state.keys.get(command.keyId());
                require(key == null || !state.ownership.hasOwnerKey(key.account().id), ResultCode.SIGNATURE_REQUIRED);
                revokeKey(senderKeyId, command.keyId());
            }
            case SetMarketDecoder command -> setMarket(MarketParameters.decodeCommand(command));
            case SetMaxIndexMoveDecoder command -> {
                List<Market> markets = state.selectMarkets(command.marketId());
                checkRange(SetMaxIndexMoveDecoder.maxIndexMovePpmId(), command.maxIndexMovePpm(), 0, 1_000_000);
                markets.forEach(market -> market.guard.maxMovePpm = command.maxIndexMovePpm());
            }
            case ConfirmIndexDecoder command ->
                pricing.confirmIndex(state.getMarket(command.marketId()), command.priceTicks());
            case SetMarketModeDecoder command -> {
                List<Market> markets = state.selectMarkets(command.marketId());
                checkField(
                        SetMarketModeDecoder.modeId(),
                        command.mode() != MarketMode.SETTLING && command.mode() != MarketMode.DELISTED);
                require(
                        command.marketId() == 0 || markets.getFirst().mode != MarketMode.SETTLING,
                        ResultCode.MARKET_MODE);
                markets.stream()
                        .filter(market -> command.marketId() != 0 || !market.isRetired())
                        .forEach(market -> pricing.changeMode(market, command.mode()));
                state.scanLevels.requestScan(ScanLevels.ALL_ACTIVE);
            }
            case SettleMarketDecoder command -> {
                Market market = state.getMarket(command.marketId());
                require(!market.isRetired(), ResultCode.MARKET_MODE);
                require(market.isValidPrice(command.priceTicks()), ResultCode.INVALID_PRICE);
                pricing.fixPrice(market, command.priceTicks());
                pricing.changeMode(market, MarketMode.SETTLING);
                state.scanLevels.requestScan(ScanLevels.ALL_ACTIVE);
            }
            case SettleFundingDecoder command -> {
                List<Market> markets = state.selectMarkets(command.marketId());
                checkRange(SettleFundingDecoder.ratePpbId(), command.ratePpb(), -50_000_000, 50_000_000);
                require(
                        state.solvency.deficit <= ExchangeState.BALANCE_LIMIT
                                && markets.stream()
                                        .allMatch(market -> pricing.hasRoomForFunding(market, command.ratePpb())),
                        ResultCode.LIMIT_EXCEEDED);
                markets.forEach(state.solvency::holdBeforeChange);
                markets.forEach(market -> pricing.applyFundingRate(market, command.ratePpb()));
            }
            case SetEpochScheduleDecoder command -> {
                checkRange(SetEpochScheduleDecoder.anchorTimeMsId(), command.anchorTimeMs(), 0, 1L << 60);
                checkRange(SetEpochScheduleDecoder.epochLengthMsId(), command.epochLengthMs(), 100, DAY_MS);
                state.epochAnchorTimeMs = command.anchorTimeMs();
                state.epochLengthMs = command.epochLengthMs();
            }
            case SetWithdrawalsPausedDecoder command -> state.areWithdrawalsPaused = command.isPaused() == Flag.YES;
            case SetFeeTierDecoder command -> state.ownership.setTier(command);
            case AssignFeeTierDecoder command -> state.ownership.assignTier(command);
            case SetInsuranceCapDecoder command -> {
                checkRange(SetInsuranceCapDecoder.capPpmId(), command.capPpm(), 1, 1_000_000);
                checkRange(SetInsuranceCapDecoder.windowMsId(), command.windowMs(), 1_000, 2_678_400_000L);
                state.insurance.capPpm = command.capPpm();
                state.insurance.windowMs = command.windowMs();
            }
            case SetDisconnectGraceDecoder command -> {
                checkRange(SetDisconnectGraceDecoder.graceMsId(), command.graceMs(), 0, 3_600_000);
                state.disconnectGraceMs = command.graceMs();
            }
            case null, default -> throw new Rejection(ResultCode.MALFORMED);
        }
    }

    private void setAccount(SetAccountDecoder command) {
        checkRange(SetAccountDecoder.accountIdId(), command.accountId(), 0, state.getMaxId());
        checkField(
                SetAccountDecoder.accountIdId(),
                state.accounts.containsKey(command.accountId()) || state.isAdministratorId(command.accountId()));
        require(!state.ownership.subAccounts.containsKey(command.accountId()), ResultCode.ALREADY_EXISTS);
        setLimits(command.accountId(), command.maxOpenOrders(), command.requestsPerSecond());
    }

    private void setLimits(int accountId, int maxOpenOrders, int requestsPerSecond) {
        checkRange(SetAccountDecoder.maxOpenOrdersId(), maxOpenOrders, 0, Integer.MAX_VALUE);
        checkRange(
                SetAccountDecoder.requestsPerSecondId(),
                requestsPerSecond,
                0,
                state.ownership.subAccounts.containsKey(accountId) ? 0 : Integer.MAX_VALUE);
        if (state.hasRules(RulesVersion.V5)
                && state.getHolders().containsKey(accountId)
                && state.getAccount(accountId).requestsPerSecond != requestsPerSecond) {
            events.emitRecord(
                    OutputRecord.ROUTE_GATEWAY,
                    OutputRecord.ALL_SHARDS,
                    events.beginMessage(new AccountChangedOutputEncoder())
                            .accountId(accountId)
                            .requestsPerSecond(requestsPerSecond)
                            .position(state.position));
        }
        Account account = state.ensureAccount(accountId);
        account.maxOpenOrders = maxOpenOrders == 0 ? Account.DEFAULT_MAX_OPEN_ORDERS : maxOpenOrders;
        account.requestsPerSecond = requestsPerSecond;
    }

    private void issueKey(IssueKeyDecoder command) {
        checkRange(IssueKeyDecoder.keyIdId(), command.keyId(), 1, state.getMaxId());
        checkField(IssueKeyDecoder.keyIdId(), state.isAdministratorId(command.keyId()));
        checkField(IssueKeyDecoder.scopesId(), !command.scopes().isEmpty());
        require(!state.keys.containsKey(command.keyId()), ResultCode.ALREADY_EXISTS);
        Account account = state.getAccount(command.accountId());
        require(!state.ownership.hasOwnerKey(account.id), ResultCode.SIGNATURE_REQUIRED);
        require(state.hasRules(RulesVersion.V5) || state.keys.size() < 1_048_576, ResultCode.LIMIT_EXCEEDED);
        state.keys.put(command.keyId(), new ExchangeState.Key(command.keyId(), account, (byte)
                command.scopes().getRaw()));
    }

    void revokeKey(int senderKeyId, int keyId) {
        require(state.keys.containsKey(keyId) && !state.revokedKeyIds.contains(keyId), ResultCode.UNKNOWN_KEY);
        checkField(RevokeKeyDecoder.keyIdId(), keyId != senderKeyId);
        state.revokedKeyIds.add(keyId);
        state.markets.values().forEach(market -> market.sources.remove(keyId));
        sessions.endSessions(session -> session.key.id() == keyId, SessionEndReason.KEY_REVOKED);
        if (state.hasRules(RulesVersion.V6)) {
            events.emitRecord(
                    OutputRecord.ROUTE_GATEWAY,
                    OutputRecord.ALL_SHARDS,
                    events.beginMessage(new KeyRevokedOutputEncoder()).keyId(keyId));
        }
        state.ownership.creatorKeyIds.forEach((createdKeyId, creatorKeyId) -> {
            if (creatorKeyId == keyId && !state.revokedKeyIds.contains(createdKeyId)) {
                revokeKey(senderKeyId, createdKeyId);
            }
        });
    }

    private void setMarket(MarketParameters parameters) {
        checkRanges(parameters);
        checkTiers(parameters.tiers);
        checkField(
                SetMarketDecoder.symbolId(),
                parameters.symbol.matches("[!-~]+")
                        && state.markets.values().stream()
                                .noneMatch(other -> other.id != parameters.marketId
                                        && other.parameters.symbol.equals(parameters.symbol)));
        if (state.hasRules(RulesVersion.V4)) {
            Market listed = state.markets.get(parameters.marketId);
            checkField(
                    SetMarketDecoder.symbolId(),
                    listed != null
                            ? listed.parameters.symbol.equals(parameters.symbol)
                            : state.markets.values().stream()
                                    .noneMatch(other -> other.parameters.symbol.equalsIgnoreCase(parameters.symbol)));
        }

        BigInteger[] unitAndRemainder =
                multiply(parameters.tickSizeNanos, parameters.lotSizeNanos).divideAndRemainder(BigInteger.TEN.pow(12));
        checkField(
                SetMarketDecoder.lotSizeNanosId(),
                unitAndRemainder[1].signum() == 0
                        && unitAndRemainder[0].compareTo(BigInteger.valueOf(MAX_NOTIONAL)) <= 0);
        BigInteger largestPrice =
                BigInteger.valueOf(MAX_NOTIONAL / parameters.maxPositionLots).divide(unitAndRemainder[0]);
        long largestPriceTicks = Arithmetic.clampToRange(largestPrice, 0, Integer.MAX_VALUE);

        Market market = state.markets.get(parameters.marketId);
        if (market == null) {
            long maxPriceTicks = parameters.maxPriceTicks == 0 ? largestPriceTicks : parameters.maxPriceTicks;
            checkRange(
                    parameters.maxPriceTicks == 0
                            ? SetMarketDecoder.maxPositionLotsId()
                            : SetMarketDecoder.maxPriceTicksId(),
                    maxPriceTicks,
                    1,
                    largestPriceTicks);
            market = new Market(parameters, unitAndRemainder[0].longValueExact(), maxPriceTicks);
            state.markets.put(market.id, market);
            market.listingNumber = state.hasRules(RulesVersion.V5) ? state.markets.size() : 0;
            pricing.startFundingInterval(market);
        } else {
            MarketParameters previous = market.parameters;
            checkField(SetMarketDecoder.tickSizeNanosId(), parameters.tickSizeNanos == previous.tickSizeNanos);
            checkField(SetMarketDecoder.lotSizeNanosId(), parameters.lotSizeNanos == previous.lotSizeNanos);
            checkField(
                    SetMarketDecoder.maxPriceTicksId(),
                    parameters.maxPriceTicks == 0 || parameters.maxPriceTicks == market.maxPriceTicks);
            checkField(SetMarketDecoder.maxPositionLotsId(), market.maxPriceTicks <= largestPriceTicks);
            pricing.replaceParameters(market, parameters);
            if (parameters.fundingIntervalMs != previous.fundingIntervalMs) {
                pricing.startFundingInterval(market);
            }
        }
        state.scanLevels.requestScan(ScanLevels.ALL_ACTIVE);
    }

    private void checkRanges(MarketParameters parameters) {
        checkRange(SetMarketDecoder.marketIdId(), parameters.marketId, 1, state.getMaxMarketId());
        checkRange(SetMarketDecoder.tickSizeNanosId(), parameters.tickSizeNanos, 1, Long.MAX_VALUE);
        checkRange(SetMarketDecoder.lotSizeNanosId(), parameters.lotSizeNanos, 1, Long.MAX_VALUE);
        checkRange(SetMarketDecoder.maxPositionLotsId(), parameters.maxPositionLots, 1, Integer.MAX_VALUE);
        checkRange(SetMarketDecoder.maxOrderLotsId(), parameters.maxOrderLots, 1, parameters.maxPositionLots);
        checkRange(SetMarketDecoder.takerFeePpmId(), parameters.takerFeePpm, 0, 10_000);
        checkRange(SetMarketDecoder.makerFeePpmId(), parameters.makerFeePpm, -parameters.takerFeePpm, 10_000);
        checkRange(SetMarketDecoder.priceBandPpmId(), parameters.priceBandPpm, 0, Arithmetic.MILLION);
        checkRange(
                SetMarketDecoder.liquidationSlippagePpmId(), parameters.liquidationSlippagePpm, 0, Arithmetic.MILLION);
        checkRange(SetMarketDecoder.liquidationPenaltyPpmId(), parameters.liquidationPenaltyPpm, 0, 50_000);
        checkRange(SetMarketDecoder.maxFundingRatePpmId(), parameters.maxFundingRatePpm, 0, 50_000);
        checkRange(SetMarketDecoder.maxBasisPpmId(), parameters.maxBasisPpm, 0, 50_000);
        if (parameters.fundingIntervalMs != 0) {
            checkRange(SetMarketDecoder.fundingIntervalMsId(), parameters.fundingIntervalMs, 1000, 28_800_000);
        }
        checkRange(SetMarketDecoder.indexTimeoutMsId(), parameters.indexTimeoutMs, 0, DAY_MS);
        checkRange(SetMarketDecoder.minSourceCountId(), parameters.minSourceCount, 0, 16);
        checkRange(SetMarketDecoder.impactNotionalId(), parameters.impactNotional, 0, MAX_NOTIONAL);
        checkRange(SetMarketDecoder.maxOpenInterestLotsId(), parameters.maxOpenInterestLots, 0, Long.MAX_VALUE);
    }

    private static void checkTiers(List<MarketParameters.Tier> tiers) {
        checkRange(SetMarketDecoder.tiersDecoderId(), tiers.size(), 1, 8);
        checkRange(
                SetMarketDecoder.TiersDecoder.minNotionalId(), tiers.getFirst().minNotional(), 0, 0);
        var previous = new MarketParameters.Tier(-1, 1000);
        for (MarketParameters.Tier tier : tiers) {
            checkRange(
                    SetMarketDecoder.TiersDecoder.minNotionalId(),
                    tier.minNotional(),
                    previous.minNotional() + 1,
                    MAX_NOTIONAL);
            checkRange(
                    SetMarketDecoder.TiersDecoder.initialMarginPpmId(),
                    tier.initialMarginPpm(),
                    previous.initialMarginPpm(),
                    Arithmetic.MILLION);
            previous = tier;
        }
    }

    private static void checkRange(long fieldId, long value, long minimum, long maximum) {
        checkField(fieldId, Arithmetic.isInRange(value, minimum, maximum));
    }
}
