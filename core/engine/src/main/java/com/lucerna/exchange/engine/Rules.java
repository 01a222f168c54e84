package com.lucerna.exchange.engine;

import com.lucerna.exchange.protocol.Limits;

/** Names each difference between rules versions. A flag of a released version never changes its value. */
public record Rules(int version) {
    // Time and outages

    public boolean hasClockOffsets() {
        return version >= RulesVersion.V3;
    }

    public boolean undoesClockSteps() {
        return version == RulesVersion.V4;
    }

    public boolean logsSteadyTime() {
        return version >= RulesVersion.V5;
    }

    public boolean detectsServiceOutages() {
        return version >= RulesVersion.V4;
    }

    public boolean firesAllDueTimers() {
        return version >= RulesVersion.V4;
    }

    // Sessions and administration

    public IdLimits getIdLimits() {
        return version >= RulesVersion.V5 ? IdLimits.FROM_V5 : IdLimits.BEFORE_V5;
    }

    /** Positions and dead-man switches have a limit. Earlier rules have too few keys and markets to need one. */
    public boolean limitsPositionRecords() {
        return version >= RulesVersion.V5;
    }

    /** Sub-accounts and created keys take their ids from a range of their own, and a sub-account keeps no deposit. */
    public boolean separatesIdRanges() {
        return version >= RulesVersion.V6;
    }

    /** Returns the first account id or key id from {@code id} on that the administrator may assign. */
    public int skipReservedIds(int id) {
        if (separatesIdRanges() && Limits.isEngineId(id)) {
            return Limits.LAST_ENGINE_ID + 1;
        }
        return Limits.isOwnerKeyId(id) ? Limits.LAST_OWNER_KEY_ID + 1 : id;
    }

    public boolean isReservedId(int id) {
        return skipReservedIds(id) != id;
    }

    /** An owner's quota of created keys refills with time. */
    public boolean refillsKeyQuota() {
        return version >= RulesVersion.V6;
    }

    public boolean limitsAdminSequenceGap() {
        return version >= RulesVersion.V3;
    }

    public boolean recordsTermStarts() {
        return version >= RulesVersion.V5;
    }

    public boolean logsWitnessSet() {
        return version >= RulesVersion.V5;
    }

    public boolean logsArchiveProgress() {
        return version >= RulesVersion.V5;
    }

    public boolean reportsInvalidField() {
        return version >= RulesVersion.V3;
    }

    public boolean infersGatewayOutages() {
        return version == RulesVersion.V4;
    }

    public boolean recordsSupersessions() {
        return version >= RulesVersion.V4;
    }

    public boolean keepsFullSessionWindow() {
        return version >= RulesVersion.V4;
    }

    public boolean reportsAccountChanges() {
        return version >= RulesVersion.V5;
    }

    public boolean storesListenKeys() {
        return version >= RulesVersion.V5;
    }

    /** A login's {@code cancelOnDisconnect} is ignored if its key lacks the trade scope, or if it selects a sub-account. */
    public boolean requiresTradingForCancelOnDisconnect() {
        return version >= RulesVersion.V5;
    }

    /** A stop keeps the id of the key that placed it, whose risk control applies when it fires. */
    public boolean storesKeysOfStops() {
        return version >= RulesVersion.V5;
    }

    /** A login at a limit of sessions frees an idle one. */
    public boolean freesIdleSessions() {
        return version >= RulesVersion.V6;
    }

    /** Earlier rules accept a login whatever sub-account it selects, and leave the refusal to the gateway. */
    public boolean checksSubAccountAtLogin() {
        return version >= RulesVersion.V6;
    }

    public boolean storesResultTime() {
        return version >= RulesVersion.V3;
    }

    // Money and margin

    public boolean holdsGains() {
        return version >= RulesVersion.V3;
    }

    public boolean holdsGainsOnMarketChange() {
        return version >= RulesVersion.V4;
    }

    public boolean holdsGainsOnScanDrift() {
        return version >= RulesVersion.V4;
    }

    public boolean capsLargeDriftThreshold() {
        return version >= RulesVersion.V4;
    }

    public boolean capsGainOffsetAtEquity() {
        return version >= RulesVersion.V4;
    }

    public boolean resetsDriftAtHoldStart() {
        return version >= RulesVersion.V4;
    }

    public boolean holdsGainsUnderMargin() {
        return version >= RulesVersion.V4;
    }

    /** An isolated account gets a top-up only for an order that trades or rests, and returns it however the order ends. */
    public boolean returnsOrderMargin() {
        return version >= RulesVersion.V6;
    }

    /** At a stale index an isolated order takes its whole notional, and order margin returns in a market that is not live. */
    public boolean movesOrderMarginWhileNotLive() {
        return version >= RulesVersion.V6;
    }

    public boolean reportsFundingRemainder() {
        return version >= RulesVersion.V3;
    }

    /** An isolated account follows its holder's present open-order limit. */
    public boolean sharesOrderLimitWithHolder() {
        return version >= RulesVersion.V6;
    }

    /** Added margin ends with the fill that closes the position, even if that opens another. */
    public boolean clearsAddedMarginAtFlip() {
        return version >= RulesVersion.V6;
    }

    /** A holder's position in a market that is not live neither blocks a top-up nor ends an isolated stop. */
    public boolean fundsIsolatedBesideNonLiveMarkets() {
        return version >= RulesVersion.V6;
    }

    public boolean requiresNonLiveCollateral() {
        return version >= RulesVersion.V3;
    }

    public boolean protectsNonLiveCollateral() {
        return version >= RulesVersion.V4;
    }

    /** Beside a position that is not live, a close in a live market may also pay the other party a tenth of the margin that it frees. */
    public boolean allowsSpreadBesideNonLiveMarkets() {
        return version >= RulesVersion.V6;
    }

    public boolean scalesEquityOfReducingFill() {
        return version >= RulesVersion.V3;
    }

    // Markets, prices and funding

    public boolean limitsUnsettledFunding() {
        return version >= RulesVersion.V3;
    }

    public boolean capsFundingRateByMargin() {
        return version >= RulesVersion.V3;
    }

    public boolean readsAllImpactLevels() {
        return version >= RulesVersion.V3;
    }

    public boolean pricesFromLiveOrders() {
        return version >= RulesVersion.V4;
    }

    public boolean fixesSymbolAtListing() {
        return version >= RulesVersion.V4;
    }

    public boolean numbersListings() {
        return version >= RulesVersion.V5;
    }

    public boolean freezesMarkUnlessOpen() {
        return version >= RulesVersion.V3;
    }

    public boolean recordsResumeTime() {
        return version == RulesVersion.V4;
    }

    public boolean clearsFundingSamplesOnPriceOverride() {
        return version >= RulesVersion.V4;
    }

    public boolean appliesCapsOnParameterChange() {
        return version >= RulesVersion.V4;
    }

    public boolean waitsForPricesAfterOutage() {
        return version >= RulesVersion.V5;
    }

    /** The funding after a due one follows the earliest time, so a clock step that is undone skips none. */
    public boolean schedulesFundingAfterEarliestTime() {
        return version >= RulesVersion.V6;
    }

    public boolean appliesFundingAtStaleIndex() {
        return version >= RulesVersion.V5;
    }

    public boolean capsInsuranceByMarket() {
        return version >= RulesVersion.V5;
    }

    public boolean clearsLastPriceAtRelisting() {
        return version >= RulesVersion.V6;
    }

    public boolean capsBasisByMargin() {
        return version >= RulesVersion.V3;
    }

    // Orders

    public boolean limitsKnownOrders() {
        return version >= RulesVersion.V3;
    }

    public boolean tracksLastOrderEvents() {
        return version >= RulesVersion.V3;
    }

    public boolean defersTriggersForCollateral() {
        return version >= RulesVersion.V4;
    }

    public boolean limitsUntriggeredOrders() {
        return version >= RulesVersion.V3;
    }

    public boolean reservesPriceLevels() {
        return version >= RulesVersion.V4;
    }

    public boolean ignoresLapsedMakersOnEntry() {
        return version >= RulesVersion.V4;
    }

    public boolean skipsLapsedMakers() {
        return version >= RulesVersion.V3;
    }

    public boolean marksWebOrders() {
        return version >= RulesVersion.V3;
    }

    public boolean deduplicatesWebOrders() {
        return version >= RulesVersion.V4;
    }

    public boolean storesRequestedLots() {
        return version >= RulesVersion.V3;
    }

    public boolean removesVoidedOrdersByMarket() {
        return version >= RulesVersion.V4;
    }

    public boolean allowsExtraRemovals() {
        return version >= RulesVersion.V4;
    }

    public boolean chargesStepsByAccount() {
        return version >= RulesVersion.V3;
    }

    public boolean rotatesTriggerMarkets() {
        return version >= RulesVersion.V3;
    }

    /** The retries of deferred stops have their own budget, and their holders take turns. */
    public boolean rotatesRetries() {
        return version >= RulesVersion.V6;
    }

    /** A stop that closes its position takes the position's size at each firing, also after a fill. */
    public boolean resizesClosePositionStops() {
        return version >= RulesVersion.V6;
    }

    /** The mass quotes of a batch share a budget of removals. */
    public boolean limitsQuoteRemovals() {
        return version <= RulesVersion.V5;
    }

    /** Orders that are not reduce-only cannot spend the match steps of those that are. */
    public boolean reservesStepsForReduceOnly() {
        return version >= RulesVersion.V6;
    }

    /** Reduce-only orders have a budget of match steps of their own, which can therefore be smaller. */
    public boolean chargesReduceOnlyStepsSeparately() {
        return version >= RulesVersion.V7;
    }

    /** Earlier rules charge the inputs of the next batch for the stops that the risk scan has fired. */
    public boolean clearsStepChargesOfScan() {
        return version >= RulesVersion.V7;
    }

    /** Once a part of a batch has spent its output budget, trimming and releases of isolated cash wait for later slices. */
    public boolean boundsBatchOutput() {
        return version >= RulesVersion.V7;
    }

    /** A closing order that can rest counts toward each position limit below its position's cost, unless it is reduce-only. */
    public boolean limitsRestingClosingOrders() {
        return version >= RulesVersion.V6;
    }

    /** A large move of the index counts only once two keys have reported it, it has lasted, or the administrator confirms it. */
    public boolean guardsIndex() {
        return version >= RulesVersion.V7;
    }

    /** A market keeps each past price until its stops have seen it. */
    public boolean queuesPricesForStops() {
        return version >= RulesVersion.V6;
    }

    /** A withheld stop that a price reaches stays due, and fires if the clocks then agree that it has not expired. */
    public boolean latchesWithheldTriggers() {
        return version >= RulesVersion.V7;
    }

    /** A batch removes the fired stops that rest although a trading state forbids them to trade. */
    public boolean removesRestrictedStops() {
        return version >= RulesVersion.V6;
    }

    /** An order that would rest across a withheld order removes it. */
    public boolean removesCrossedWithheldOrders() {
        return version >= RulesVersion.V6;
    }

    /** A query gives a time for a cancelled order that awaits its removal. */
    public boolean reportsTimeOfPendingRemovals() {
        return version >= RulesVersion.V6;
    }

    public boolean chargesRejectedTriggers() {
        return version >= RulesVersion.V3;
    }

    /** An account's cancelled orders that await removal block neither its reduce-only orders nor its margin settings. */
    public boolean discountsCancelledOrders() {
        return version >= RulesVersion.V6;
    }

    public boolean checksFillsOnEntry() {
        return version >= RulesVersion.V5;
    }

    public boolean countsTrimmedMakersInDryRun() {
        return version >= RulesVersion.V5;
    }

    public boolean keepsStopRemainders() {
        return version >= RulesVersion.V5;
    }

    public boolean reportsCloseReasons() {
        return version >= RulesVersion.V5;
    }

    public boolean hasPositionLimitCode() {
        return version >= RulesVersion.V5;
    }

    public boolean hasIdempotencyTable() {
        return version >= RulesVersion.V5;
    }

    /** A client transfer id keeps its first outcome, also a rejection, without a time limit. So does a stale nonce. */
    public boolean keepsTransferOutcomes() {
        return version >= RulesVersion.V6;
    }

    // Liquidation

    public boolean firesStopsBeforeLiquidation() {
        return version >= RulesVersion.V6;
    }

    /** A stale mark defers the liquidation of its position and its account's insurance payments, and pauses no other account's stops. */
    public boolean defersStaleDecisions() {
        return version >= RulesVersion.V6;
    }

    /** A market that reopens during the grace period counts as open at the end of the outage. */
    public boolean expiresReportsAtOpening() {
        return version >= RulesVersion.V6;
    }

    /** After an outage the risk scan waits for no market without open interest. */
    public boolean narrowsRiskScanPause() {
        return version >= RulesVersion.V6;
    }

    /** A haircut takes a holder's net gain, first that of the markets whose deficits are not covered. */
    public boolean ordersHaircutSources() {
        return version >= RulesVersion.V6;
    }

    public boolean slidesInsuranceWindow() {
        return version >= RulesVersion.V6;
    }

    public boolean appliesHaircuts() {
        return version >= RulesVersion.V3;
    }

    public boolean liquidatesWithinEquityShare() {
        return version >= RulesVersion.V3;
    }

    public boolean paysRebatesInLiquidations() {
        return version >= RulesVersion.V6;
    }

    public boolean capsPenaltyAtSurplus() {
        return version >= RulesVersion.V3;
    }

    public boolean liquidatesBesideNonLiveMarkets() {
        return version >= RulesVersion.V3;
    }

    /** A command takes the order ids that it may need whatever its outcome, so that they are known before it executes. */
    public boolean reservesOrderIds() {
        return version >= RulesVersion.V5;
    }

    /** The risk scan settles no funding. A sweep with its own cursor does, after each of its slices. */
    public boolean sweepsFundingSeparately() {
        return version >= RulesVersion.V7;
    }

    public boolean hasRoutineScanSlices() {
        return version >= RulesVersion.V3;
    }

    public boolean skipsIdleAccounts() {
        return version >= RulesVersion.V5;
    }

    public boolean hasScanLevels() {
        return version >= RulesVersion.V5;
    }

    public boolean skipsUnusedAccountIds() {
        return version >= RulesVersion.V3;
    }

    public boolean countsDeficitOfBlockedSettlement() {
        return version >= RulesVersion.V4;
    }

    // Checkpoints

    public boolean commitsToEquity() {
        return version >= RulesVersion.V5;
    }

    /** Each revocation of a key sends a {@code KeyRevokedOutput} to all shards. */
    public boolean reportsRevocations() {
        return version >= RulesVersion.V6;
    }
}
