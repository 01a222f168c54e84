package com.lucerna.exchange.reference.driver;

import com.lucerna.exchange.protocol.sbe.DisconnectScope;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceEncoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsEncoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteEncoder;
import com.lucerna.exchange.protocol.sbe.QuoteGroupQueryEncoder;
import com.lucerna.exchange.protocol.sbe.ResetQuoteProtectionEncoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsEncoder;
import com.lucerna.exchange.protocol.sbe.SetDisconnectScopeEncoder;
import com.lucerna.exchange.protocol.sbe.SetQuoteProtectionEncoder;
import com.lucerna.exchange.protocol.sbe.SideFilter;

/** Encodes the commands and the query of mass quotes, their protection, and cancel scopes. */
public final class QuoteMessages {
    private QuoteMessages() {}

    /** {@code bids} and {@code asks} hold the price in ticks and the lots of each level in turn. */
    public static EncodedMessage encodeMassQuote(int marketId, int groupId, int[] bids, int[] asks) {
        return EncodedMessage.encodeMessage(new MassQuoteEncoder(), command -> {
            var bidRows = command.marketId(marketId).groupId((short) groupId).bidsCount(bids.length / 2);
            for (int index = 0; index < bids.length; index += 2) {
                bidRows.next().priceTicks(bids[index]).lots(bids[index + 1]);
            }
            var askRows = command.asksCount(asks.length / 2);
            for (int index = 0; index < asks.length; index += 2) {
                askRows.next().priceTicks(asks[index]).lots(asks[index + 1]);
            }
        });
    }

    public static EncodedMessage encodeProtection(
            int groupId, long windowMs, long freezeMs, long maxNotional, long maxNetNotional) {
        return EncodedMessage.encodeMessage(
                new SetQuoteProtectionEncoder(),
                command -> command.groupId((short) groupId)
                        .windowMs(windowMs)
                        .freezeMs(freezeMs)
                        .maxNotional(maxNotional)
                        .maxNetNotional(maxNetNotional));
    }

    public static EncodedMessage encodeReset(int groupId) {
        return EncodedMessage.encodeMessage(
                new ResetQuoteProtectionEncoder(), command -> command.groupId((short) groupId));
    }

    public static EncodedMessage encodeGroupQuery(int groupId) {
        return EncodedMessage.encodeMessage(new QuoteGroupQueryEncoder(), query -> query.groupId((short) groupId));
    }

    public static EncodedMessage encodeDisconnectScope(DisconnectScope scope, boolean sparesStops) {
        return EncodedMessage.encodeMessage(
                new SetDisconnectScopeEncoder(),
                command -> command.scope(scope).sparesStops(Inputs.convertToFlag(sparesStops)));
    }

    public static EncodedMessage encodeSparingCancel(int marketId, SideFilter side) {
        return EncodedMessage.encodeMessage(
                new MassCancelSparingStopsEncoder(),
                command -> command.marketId(marketId).side(side));
    }

    public static EncodedMessage encodeCancelOnce(
            long callId, long repeatDeadlineMs, int marketId, boolean sparesStops, boolean isDryRun) {
        return EncodedMessage.encodeMessage(
                new MassCancelOnceEncoder(),
                command -> command.callId(callId)
                        .repeatDeadlineMs(repeatDeadlineMs)
                        .marketId(marketId)
                        .sparesStops(Inputs.convertToFlag(sparesStops))
                        .isDryRun(Inputs.convertToFlag(isDryRun)));
    }

    public static EncodedMessage encodeSparingSwitch(int marketId, long timeoutMs) {
        return EncodedMessage.encodeMessage(
                new SetDeadManSwitchSparingStopsEncoder(),
                command -> command.marketId(marketId).timeoutMs(timeoutMs));
    }
}
