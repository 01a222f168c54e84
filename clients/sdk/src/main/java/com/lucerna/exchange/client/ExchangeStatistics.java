package com.lucerna.exchange.client;

import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.ExchangeReplyDecoder;
import com.lucerna.exchange.protocol.sbe.Flag;
import org.agrona.DirectBuffer;

/**
 * The totals of the whole exchange at an input position.
 *
 * @param insuranceCapPpm 0 before rules version 5, which have no cap
 * @param insuranceCap what one market may draw from the insurance fund in the present window
 * @param adminSequence that of the last administration
 * @param nextAccountId an id that no account has
 * @param maxEngineKeyId the highest id of a created key, or 0 before rules version 6, whose {@code maxKeyId} covers these
 */
public record ExchangeStatistics(
        long position,
        long timeMs,
        int rulesVersion,
        int accountCount,
        int maxAccountId,
        int maxKeyId,
        int sessionCount,
        long restingOrderCount,
        long stateBytes,
        long depositCursor,
        long depositedTotal,
        long withdrawnTotal,
        long insuranceCash,
        int insuranceCapPpm,
        long insuranceWindowMs,
        long insuranceCap,
        long feeCash,
        long fillCount,
        long liquidationCount,
        long bankruptcyCount,
        long deleverageCount,
        long epochAnchorTimeMs,
        long epochLengthMs,
        long adminSequence,
        int nextAccountId,
        boolean areWithdrawalsPaused,
        int maxEngineKeyId) {
    /** Returns the number of the next administration.  */
    public long computeNextAdminSequence() {
        return adminSequence + 1;
    }

    public static ExchangeStatistics decode(DirectBuffer buffer, int offset) {
        ExchangeReplyDecoder reply = Messages.wrapDecoder(new ExchangeReplyDecoder(), buffer, offset);
        return new ExchangeStatistics(
                reply.position(),
                reply.timeMs(),
                reply.rulesVersion(),
                reply.accountCount(),
                reply.maxAccountId(),
                reply.maxKeyId(),
                reply.sessionCount(),
                reply.restingOrderCount(),
                reply.stateBytes(),
                reply.depositCursor(),
                reply.depositedTotal(),
                reply.withdrawnTotal(),
                reply.insuranceCash(),
                reply.insuranceCapPpm(),
                reply.insuranceWindowMs(),
                reply.insuranceCap(),
                reply.feeCash(),
                reply.fillCount(),
                reply.liquidationCount(),
                reply.bankruptcyCount(),
                reply.deleverageCount(),
                reply.epochAnchorTimeMs(),
                reply.epochLengthMs(),
                reply.adminSequence(),
                reply.nextAccountId(),
                reply.areWithdrawalsPaused() == Flag.YES,
                reply.maxEngineKeyId());
    }
}
