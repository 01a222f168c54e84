package com.lucerna.exchange.operator.link;

import com.lucerna.exchange.protocol.sbe.Admission;
import com.lucerna.exchange.protocol.sbe.Flag;
import com.lucerna.exchange.protocol.sbe.OperatorRole;
import com.lucerna.exchange.protocol.sbe.OperatorStatusEncoder;
import com.lucerna.exchange.replication.link.FrameWriter;
import java.util.concurrent.TimeUnit;

/** The part of an {@code OperatorStatus} frame that changes rarely. Gateways are told of each change at once. */
public record ServingStatus(
        int generation, long term, OperatorRole role, Admission admission, boolean isDiskFull, int nextGeneration) {
    /** The interval at which gateways get the status when it does not change. */
    public static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    public static ServingStatus createInitial(int generation) {
        return new ServingStatus(generation, 0, OperatorRole.RECOVERING, Admission.ALL, false, 0);
    }

    /** Returns this instance if it has these values, so that an unchanged status allocates nothing. */
    public ServingStatus withValues(
            long newTerm, OperatorRole newRole, Admission newAdmission, boolean isNowDiskFull, int newNextGeneration) {
        boolean isUnchanged = term == newTerm
                && role == newRole
                && admission == newAdmission
                && isDiskFull == isNowDiskFull
                && nextGeneration == newNextGeneration;
        return isUnchanged
                ? this
                : new ServingStatus(generation, newTerm, newRole, newAdmission, isNowDiskFull, newNextGeneration);
    }

    /** Returns whether this is the very instance {@code other}, which {@link #withValues} keeps while nothing changes. */
    @SuppressWarnings("ReferenceEquality")
    public boolean isSameAs(ServingStatus other) {
        return this == other;
    }

    public OperatorStatusEncoder encode(OperatorStatusEncoder encoder, long verifiedPosition, long timeMs) {
        return encoder.generation(generation)
                .term(term)
                .role(role)
                .admission(admission)
                .isDiskFull(FrameWriter.toFlag(isDiskFull))
                .verifiedPosition(verifiedPosition)
                .timeMs(timeMs)
                .nextGeneration(nextGeneration)
                .rulesVersion(0)
                .probeId(0)
                .roundTripNs(0)
                .isElected(Flag.NO);
    }
}
