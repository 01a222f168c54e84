package com.lucerna.exchange.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lucerna.exchange.gateway.cluster.ClusterLinks;
import com.lucerna.exchange.gateway.cluster.OperatorLink;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.AmendMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.AmendOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelMatchingOrderDecoder;
import com.lucerna.exchange.protocol.sbe.CancelOrderDecoder;
import com.lucerna.exchange.protocol.sbe.DeleteKeyDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelOnceDecoder;
import com.lucerna.exchange.protocol.sbe.MassCancelSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.MassQuoteDecoder;
import com.lucerna.exchange.protocol.sbe.OrderFlagsDecoder;
import com.lucerna.exchange.protocol.sbe.OwnerRequestDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceConditionalOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceOrderDecoder;
import com.lucerna.exchange.protocol.sbe.PlaceStopOrderDecoder;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.protocol.sbe.ReportPricesDecoder;
import com.lucerna.exchange.protocol.sbe.RiskLevel;
import com.lucerna.exchange.protocol.sbe.ScopesDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchDecoder;
import com.lucerna.exchange.protocol.sbe.SetDeadManSwitchSparingStopsDecoder;
import com.lucerna.exchange.protocol.sbe.SetRiskLimitsDecoder;
import com.lucerna.exchange.protocol.sbe.SetTradingStateDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateListenKeyDecoder;
import com.lucerna.exchange.protocol.sbe.UpdateRiskLimitsDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decides whether requests enter the log. Commands that reduce risk are the last to be refused. */
final class AdmissionControl {
    /** Verifying a signature takes about as long as this many orders. */
    private static final int SIGNATURE_TOKEN_COUNT = 50;

    /** A stricter trading state of an owner visits the positions of all its sub-accounts. */
    private static final int OWNER_STATE_TOKEN_COUNT = 10;

    /** The retry time of a refusal whose end the gateway cannot predict. */
    static final int DEFAULT_RETRY_AFTER_MS = 100;

    /** A command costs one token, and one more for each multiple of this length. */
    private static final int BYTES_PER_TOKEN = 128;

    /** The same for a mass quote, in which this is the length of 8 levels. */
    private static final int QUOTE_BYTES_PER_TOKEN = 64;

    private static final int EMPTY_MASS_QUOTE_BYTES =
            Messages.HEADER_BYTES + MassQuoteDecoder.BLOCK_LENGTH + 2 * MassQuoteDecoder.BidsDecoder.HEADER_SIZE;

    /** Selects the budget of a command and the load up to which it is admitted. */
    enum CommandClass {
        NORMAL,
        RISK_REDUCING,
        /** A price report, an administration command, a risk control or a revocation, from a key with that scope. */
        PRIVILEGED
    }

    private final InputQueue queue;
    private final InputSender sender;
    private final ClusterLinks cluster;
    private final ResultMeter meter;
    private final RequestCredit credit;
    private final long holdTimeoutNs;
    private final long maxQueueDelayNs;

    AdmissionControl(
            GatewaySettings settings,
            InputQueue queue,
            InputSender sender,
            ClusterLinks cluster,
            ResultMeter meter,
            RequestCredit credit) {
        this.meter = meter;
        this.credit = credit;
        this.queue = queue;
        this.sender = sender;
        this.cluster = cluster;
        holdTimeoutNs = MILLISECONDS.toNanos(settings.holdTimeoutMs());
        maxQueueDelayNs = MILLISECONDS.toNanos(settings.maxQueueDelayMs());
    }

    /** Classifies an untrusted command of at least a header's length. The engine validates it in full. */
    static CommandClass classifyCommand(
            ClientConnection client, DirectBuffer buffer, int offset, int length, long nowNs) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case CancelOrderDecoder.TEMPLATE_ID,
                    CancelMatchingOrderDecoder.TEMPLATE_ID,
                    MassCancelDecoder.TEMPLATE_ID,
                    MassCancelOnceDecoder.TEMPLATE_ID,
                    UpdateListenKeyDecoder.TEMPLATE_ID,
                    MassCancelSparingStopsDecoder.TEMPLATE_ID,
                    SetDeadManSwitchSparingStopsDecoder.TEMPLATE_ID,
                    SetDeadManSwitchDecoder.TEMPLATE_ID -> CommandClass.RISK_REDUCING;
            case MassQuoteDecoder.TEMPLATE_ID ->
                length == EMPTY_MASS_QUOTE_BYTES ? CommandClass.RISK_REDUCING : CommandClass.NORMAL;
            case PlaceOrderDecoder.TEMPLATE_ID,
                    PlaceConditionalOrderDecoder.TEMPLATE_ID,
                    PlaceStopOrderDecoder.TEMPLATE_ID ->
                OrderFlagsDecoder.reduceOnly(getOrderFlags(buffer, offset, length))
                                && !client.getBudget().isReduceOnlyLimited(nowNs)
                        ? CommandClass.RISK_REDUCING
                        : CommandClass.NORMAL;
            case ReportPricesDecoder.TEMPLATE_ID ->
                ScopesDecoder.oracle(client.scopes) ? CommandClass.PRIVILEGED : CommandClass.NORMAL;
            case SetTradingStateDecoder.TEMPLATE_ID,
                    SetRiskLimitsDecoder.TEMPLATE_ID,
                    UpdateRiskLimitsDecoder.TEMPLATE_ID ->
                ScopesDecoder.risk(client.scopes) ? CommandClass.PRIVILEGED : CommandClass.NORMAL;
            case DeleteKeyDecoder.TEMPLATE_ID ->
                ScopesDecoder.manage(client.scopes) ? CommandClass.PRIVILEGED : CommandClass.NORMAL;
            case OwnerRequestDecoder.TEMPLATE_ID ->
                ScopesDecoder.manage(client.scopes) && OwnerMessages.isRevocation(buffer, offset, length)
                        ? CommandClass.PRIVILEGED
                        : CommandClass.NORMAL;
            case AdministerDecoder.TEMPLATE_ID ->
                ScopesDecoder.admin(client.scopes) ? CommandClass.PRIVILEGED : CommandClass.NORMAL;
            default -> CommandClass.NORMAL;
        };
    }

    /** Returns whether the command may cost match steps, which only its result reveals. */
    static boolean canMatch(DirectBuffer buffer, int offset, int length) {
        int templateId = Messages.getTemplateId(buffer, offset);
        return templateId == AmendOrderDecoder.TEMPLATE_ID
                || templateId == AmendMatchingOrderDecoder.TEMPLATE_ID
                || (templateId == PlaceOrderDecoder.TEMPLATE_ID
                        && !OrderFlagsDecoder.postOnly(getOrderFlags(buffer, offset, length)));
    }

    private static byte getOrderFlags(DirectBuffer buffer, int offset, int length) {
        int flagsOffset = Messages.HEADER_BYTES + PlaceOrderDecoder.flagsEncodingOffset();
        return length > flagsOffset ? buffer.getByte(offset + flagsOffset) : 0;
    }

    /** Returns whether the command takes the engine far longer than an order, whatever its outcome. */
    static boolean isCostly(DirectBuffer buffer, int offset, int length) {
        return Messages.getTemplateId(buffer, offset) == OwnerRequestDecoder.TEMPLATE_ID
                || isOwnerStateChange(buffer, offset, length);
    }

    private static boolean isOwnerStateChange(DirectBuffer buffer, int offset, int length) {
        int levelOffset = Messages.HEADER_BYTES + SetTradingStateDecoder.levelEncodingOffset();
        return Messages.getTemplateId(buffer, offset) == SetTradingStateDecoder.TEMPLATE_ID
                && length > levelOffset
                && buffer.getByte(offset + levelOffset) == RiskLevel.OWNER.value();
    }

    static int getTokenCount(DirectBuffer buffer, int offset, int commandLength) {
        int templateId = Messages.getTemplateId(buffer, offset);
        if (isOwnerStateChange(buffer, offset, commandLength)) {
            return OWNER_STATE_TOKEN_COUNT;
        }
        if (templateId == OwnerRequestDecoder.TEMPLATE_ID) {
            return SIGNATURE_TOKEN_COUNT;
        }
        return 1
                + commandLength
                        / (templateId == MassQuoteDecoder.TEMPLATE_ID ? QUOTE_BYTES_PER_TOKEN : BYTES_PER_TOKEN);
    }

    /** Returns whether the absence of a leader has outlasted any failover or handoff. */
    boolean isMajorityLost() {
        return cluster.getLeaderSilenceNs() >= cluster.raiseToDistance(holdTimeoutNs);
    }

    /** Returns the refusal for what has waited too long. A congested link or a leadership transfer is no lost majority. */
    RefusalReason getNoLeaderReason() {
        return cluster.getMajoritySilenceNs() < cluster.raiseToDistance(holdTimeoutNs) / 2
                ? RefusalReason.OVERLOADED
                : RefusalReason.NO_MAJORITY;
    }

    /**
     * Returns whether something that arrived at {@code receiveTimeNs} may no longer wait for a leader. A silence that the leader's
     * recent delays explain does not count: an abandoned login could still execute, and end the client's other connection.
     */
    boolean isHoldExpired(long receiveTimeNs, long nowNs) {
        return isMajorityLost()
                || (nowNs - receiveTimeNs >= cluster.raiseToDistance(holdTimeoutNs)
                        && cluster.findLeader() == null
                        && cluster.getMajoritySilenceNs() >= OperatorLink.SILENCE_THRESHOLD_NS);
    }

    /** Returns why the cluster cannot take commands of this class now, or null if it can. */
    @Nullable
    RefusalReason findRefusalReason(ClientConnection client, CommandClass commandClass, long nowNs) {
        if (isMajorityLost()) {
            return getNoLeaderReason();
        }
        boolean isNormal = commandClass == CommandClass.NORMAL;
        if (!queue.hasRoom() || (isNormal && queue.isHalfFull())) {
            return RefusalReason.OVERLOADED;
        }
        OperatorLink leader = cluster.findLeader();
        if (leader == null) {
            return null;
        }
        if (leader.getAdmission() == Admission.NONE || (isNormal && leader.getAdmission() != Admission.ALL)) {
            return leader.isDiskFull() ? RefusalReason.DISK_FULL : RefusalReason.OVERLOADED;
        }
        boolean isRefused = commandClass != CommandClass.PRIVILEGED
                && (credit.shouldRefuse(
                                !isNormal, client.getBudget().unansweredCount().get(), nowNs)
                        || (isNormal && sender.getQueueDelayNs(nowNs) > cluster.raiseToDistance(maxQueueDelayNs)));
        return isRefused ? RefusalReason.OVERLOADED : null;
    }

    int getRetryAfterMs(RefusalReason reason) {
        return reason == RefusalReason.OVERLOADED && credit.isLimited()
                ? credit.getRetryAfterMs()
                : DEFAULT_RETRY_AFTER_MS;
    }

    RequestCredit getCredit() {
        return credit;
    }

    /** Counts requests that were forwarded or, with a negative {@code requestCount}, that await a result no longer. */
    void addUnanswered(ClientConnection client, int requestCount) {
        client.getBudget().unansweredCount().addAndGet(requestCount);
        meter.addUnanswered(requestCount);
    }

    void recordResults(int resultCount, long latencyNs) {
        meter.recordResults(resultCount, latencyNs);
    }
}
