package com.lucerna.exchange.replication.state;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.protocol.ExclusionRecord;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The first chunk of every snapshot: the cluster state and the output hash. Immutable. Little endian:
 *
 * <pre>
 *   0 int32 format version     4 int32 {@link HandoffPhase}
 *   8 int64 input position    16 int64 log time         24 int64 epoch in progress
 *  32 int32 generation        36 int32 rules version
 *  40 output hash             72 {@link HandoffPlan}
 * 128 {@link ArchiveProgress}, the mask of excluded gateways and {@link TermHistory}, each if the rules have it;
 *     then int64 aborted announcement ids, to the end
 * </pre>
 */
public final class ClusterChunk {
    private static final int FORMAT_VERSION = 1;
    private static final int HASH_OFFSET = 40;
    private static final int PLAN_OFFSET = HASH_OFFSET + OutputChain.HASH_BYTES;
    private static final int FIXED_BYTES = PLAN_OFFSET + HandoffPlan.ENCODED_BYTES;

    private final ClusterState state;
    private final byte[] outputHash;

    public ClusterChunk(ClusterState state, byte[] outputHash) {
        this.state = state.copy();
        this.outputHash = outputHash.clone();
    }

    /** Returns the state of a new exchange, whose output hash is all zeros. */
    public static ClusterChunk createGenesis(int generation, int rulesVersion) {
        return new ClusterChunk(ClusterState.createGenesis(generation, rulesVersion), new byte[OutputChain.HASH_BYTES]);
    }

    /**
     * Decodes the output of {@link #encode}.
     *
     * @throws StateFormatException if the chunk is malformed or of an unknown version
     */
    @SuppressWarnings("EnumOrdinal")
    public static ClusterChunk decode(DirectBuffer buffer, int offset, int length) {
        if (length < FIXED_BYTES || length % Long.BYTES != 0) {
            throw new StateFormatException("cluster chunk has an invalid length=" + length);
        }
        int formatVersion = buffer.getInt(offset, LITTLE_ENDIAN);
        int phaseCode = buffer.getInt(offset + 4, LITTLE_ENDIAN);
        if (formatVersion != FORMAT_VERSION || phaseCode < 0 || phaseCode >= HandoffPhase.values().length) {
            throw new StateFormatException(
                    "cluster chunk has an unknown formatVersion=" + formatVersion + " or phase=" + phaseCode);
        }
        byte[] outputHash = new byte[OutputChain.HASH_BYTES];
        buffer.getBytes(offset + HASH_OFFSET, outputHash);
        int rulesVersion = buffer.getInt(offset + 36, LITTLE_ENDIAN);
        ArchiveProgress archiveProgress = ArchiveProgress.INITIAL;
        Set<Integer> excludedGateways = Set.of();
        TermHistory termHistory = TermHistory.EMPTY;
        int idsOffset = FIXED_BYTES;
        try {
            if (ArchiveProgress.isLogged(rulesVersion)) {
                archiveProgress = ArchiveProgress.decode(buffer, offset + idsOffset, length - idsOffset);
                idsOffset += archiveProgress.getEncodedBytes();
            }
            if (ClusterState.logsWitnessSet(rulesVersion)) {
                if (length < idsOffset + ExclusionRecord.MASK_BYTES) {
                    throw new IllegalArgumentException("length=" + length + " lacks the excluded gateways");
                }
                excludedGateways = ExclusionRecord.decodeMask(buffer, offset + idsOffset);
                idsOffset += ExclusionRecord.MASK_BYTES;
            }
            if (ClusterState.recordsTermStarts(rulesVersion)) {
                termHistory = TermHistory.decode(buffer, offset + idsOffset, length - idsOffset);
                idsOffset += termHistory.getEncodedBytes();
            }
        } catch (IllegalArgumentException e) {
            throw new StateFormatException("cluster chunk is malformed: " + e.getMessage());
        }
        List<Long> abortedIds = new ArrayList<>();
        for (int idOffset = idsOffset; idOffset < length; idOffset += Long.BYTES) {
            abortedIds.add(buffer.getLong(offset + idOffset, LITTLE_ENDIAN));
        }
        var state = new ClusterState(
                buffer.getLong(offset + 8, LITTLE_ENDIAN),
                buffer.getLong(offset + 16, LITTLE_ENDIAN),
                buffer.getLong(offset + 24, LITTLE_ENDIAN),
                buffer.getInt(offset + 32, LITTLE_ENDIAN),
                rulesVersion,
                HandoffPhase.values()[phaseCode],
                HandoffPlan.decode(buffer, offset + PLAN_OFFSET),
                archiveProgress,
                excludedGateways,
                termHistory,
                abortedIds);
        return new ClusterChunk(state, outputHash);
    }

    @SuppressWarnings("EnumOrdinal")
    public byte[] encode() {
        List<Long> abortedIds = state.getAbortedIds();
        byte[] archiveBytes = ArchiveProgress.isLogged(state.getRulesVersion())
                ? state.getArchiveProgress().encode()
                : new byte[0];
        byte[] excludedMask = ClusterState.logsWitnessSet(state.getRulesVersion())
                ? ExclusionRecord.encodeMask(state.getExcludedGateways())
                : new byte[0];
        byte[] termBytes = ClusterState.recordsTermStarts(state.getRulesVersion())
                ? state.getTermHistory().encode()
                : new byte[0];
        int idsOffset = FIXED_BYTES + archiveBytes.length + excludedMask.length + termBytes.length;
        byte[] bytes = new byte[idsOffset + abortedIds.size() * Long.BYTES];
        var buffer = new UnsafeBuffer(bytes);
        buffer.putInt(0, FORMAT_VERSION, LITTLE_ENDIAN);
        buffer.putInt(4, state.getPhase().ordinal(), LITTLE_ENDIAN);
        buffer.putLong(8, state.getPosition(), LITTLE_ENDIAN);
        buffer.putLong(16, state.getTimeMs(), LITTLE_ENDIAN);
        buffer.putLong(24, state.getEpoch(), LITTLE_ENDIAN);
        buffer.putInt(32, state.getGeneration(), LITTLE_ENDIAN);
        buffer.putInt(36, state.getRulesVersion(), LITTLE_ENDIAN);
        buffer.putBytes(HASH_OFFSET, outputHash);
        state.getPlan().encode(buffer, PLAN_OFFSET);
        buffer.putBytes(FIXED_BYTES, archiveBytes);
        buffer.putBytes(FIXED_BYTES + archiveBytes.length, excludedMask);
        buffer.putBytes(idsOffset - termBytes.length, termBytes);
        for (int i = 0; i < abortedIds.size(); i++) {
            buffer.putLong(idsOffset + i * Long.BYTES, abortedIds.get(i), LITTLE_ENDIAN);
        }
        return bytes;
    }

    /** Returns the epoch that this snapshot ends; 0 for the genesis. */
    public long getEndedEpoch() {
        return state.getEpoch() - 1;
    }

    public ClusterState copyState() {
        return state.copy();
    }

    public byte[] getOutputHash() {
        return outputHash.clone();
    }

    @Override
    public String toString() {
        return state + " outputHash=" + HexFormat.of().formatHex(outputHash);
    }
}
