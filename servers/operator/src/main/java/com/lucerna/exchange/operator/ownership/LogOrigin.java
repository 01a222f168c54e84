package com.lucerna.exchange.operator.ownership;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.consensus.EntryType;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.protocol.AdminSignatureInput;
import com.lucerna.exchange.protocol.MessageList;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.AdministerDecoder;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.storage.OfflineLogReader;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Decides from its content whose a log is that lacks the operator's tag, as every log of release 0.1.0 does. */
final class LogOrigin {
    enum Verdict {
        OWN,
        FOREIGN,
        UNKNOWN
    }

    private final Deployment deployment;
    private final ClusterConfig cluster;
    private final Volume logVolume;
    private final SnapshotFiles snapshotFiles;

    LogOrigin(Deployment deployment, ClusterConfig cluster, OperatorVolumes volumes) {
        this.deployment = deployment;
        this.cluster = cluster;
        logVolume = volumes.logVolume();
        snapshotFiles = volumes.openSnapshotFiles();
    }

    Verdict classifyLog() {
        // A damaged log, such as one without its state file, cannot vote before a leader has corrected it.
        if (!OfflineLogReader.hasLog(logVolume)) {
            return Verdict.OWN;
        }
        try (var log = new OfflineLogReader(logVolume)) {
            if (log.getLastIndex() == 0) {
                return Verdict.OWN;
            }
            // A restore tags every log that it writes, and so does every release that can run rules version 3.
            if (ExchangeHistory.loadHistory(deployment).historyId() != 0 || cluster.rulesVersion() >= RulesVersion.V3) {
                return Verdict.FOREIGN;
            }
            if (hasEntryOfSnapshot(log)) {
                return Verdict.OWN;
            }
            Verdict verdict = classifyEntries(log);
            return verdict == Verdict.UNKNOWN && (log.getDamage() != null || isSharedByLocalMajority(log))
                    ? Verdict.OWN
                    : verdict;
        }
    }

    /** Terms start at the Unix time in milliseconds, so unrelated logs do not have one at the same index. */
    private boolean hasEntryOfSnapshot(OfflineLogReader log) {
        return snapshotFiles.listEpochs(SnapshotFiles.MANIFEST).stream()
                .flatMap(epoch -> snapshotFiles.readManifest(SnapshotFiles.getBaseName(epoch)).stream())
                .filter(manifest -> isOwnCheckpoint(manifest.getCheckpoint()))
                .map(manifest -> manifest.header().address())
                .anyMatch(address -> address.generation() == cluster.generation()
                        && log.findTerm(address.index()) == address.term());
    }

    private boolean isOwnCheckpoint(Checkpoint checkpoint) {
        return checkpoint.exchangeId().equals(deployment.exchange().exchangeId());
    }

    /** The evidence is a command that the administrator signed, or an imported entry with a checkpoint's output hash. */
    private Verdict classifyEntries(OfflineLogReader log) {
        Set<Long> hashPrefixes = snapshotFiles.listEpochs(SnapshotFiles.CERTIFICATE).stream()
                .flatMap(epoch -> snapshotFiles.readCertificate(epoch).stream())
                .map(CheckpointCertificate::checkpoint)
                .filter(this::isOwnCheckpoint)
                .map(checkpoint -> LogEntry.getHashPrefix(checkpoint.outputHash()))
                .collect(Collectors.toSet());
        Verdict verdict = Verdict.UNKNOWN;
        var entry = new LogEntry();
        for (long index = log.getBaseIndex() + 1; index <= log.getLastIndex(); index++) {
            if (!log.tryRead(index) || log.getType() != EntryType.APPLICATION) {
                continue;
            }
            entry.wrap(log.getBuffer(), log.getOffset(), log.getLength());
            if (entry.getGeneration() == cluster.sourceGeneration()
                    && hashPrefixes.contains(entry.getExpectedHashPrefix())) {
                return Verdict.OWN;
            }
            for (AdministerDecoder command : listAdminCommands(entry)) {
                if (isSignedByAdministrator(command)) {
                    return Verdict.OWN;
                }
                verdict = Verdict.FOREIGN;
            }
        }
        return verdict;
    }

    private List<AdministerDecoder> listAdminCommands(LogEntry entry) {
        if (entry.getKind() != EntryKind.BATCH || entry.getGeneration() != cluster.generation()) {
            return List.of();
        }
        DirectBuffer buffer = entry.getBuffer();
        return findMessages(
                        buffer, entry.getPayloadOffset(), entry.getPayloadLength(), RequestsInputDecoder.TEMPLATE_ID)
                .flatMap(offset -> {
                    RequestsInputDecoder requests = Messages.wrapDecoder(new RequestsInputDecoder(), buffer, offset);
                    return findMessages(
                            buffer,
                            requests.limit() + RequestsInputDecoder.commandsHeaderLength(),
                            requests.commandsLength(),
                            AdministerDecoder.TEMPLATE_ID);
                })
                .mapToObj(offset -> Messages.wrapDecoder(new AdministerDecoder(), buffer, offset))
                .toList();
    }

    /** Returns the offsets of the messages with {@code templateId} in a message list. */
    private static IntStream findMessages(DirectBuffer buffer, int listOffset, int listLength, int templateId) {
        int endOffset =
                MessageList.countMessages(buffer, listOffset, listLength) > 0 ? listOffset + listLength : listOffset;
        return IntStream.iterate(
                        listOffset,
                        offset -> offset < endOffset,
                        offset -> MessageList.getNextItemOffset(buffer, offset))
                .map(offset -> offset + MessageList.LENGTH_BYTES)
                .filter(offset -> Messages.getTemplateId(buffer, offset) == templateId);
    }

    private boolean isSignedByAdministrator(AdministerDecoder command) {
        byte[] signature = new byte[AdministerDecoder.signatureLength()];
        command.getSignature(signature, 0, signature.length);
        byte[] commands = new byte[command.commandsLength()];
        command.getCommands(commands, 0, commands.length);
        return VerifyingKey.fromString(deployment.exchange().adminPublicKey())
                .verifySignature(
                        AdminSignatureInput.encode(
                                deployment.exchange().exchangeId(), command.adminSequence(), commands),
                        signature);
    }

    /** When all operators run on one host, their logs can be compared, and one that a majority shares can overwrite none. */
    private boolean isSharedByLocalMajority(OfflineLogReader log) {
        if (cluster.operators().stream()
                        .map(ClusterConfig.OperatorConfig::host)
                        .distinct()
                        .count()
                > 1) {
            return false;
        }
        long sharingCount = IntStream.range(0, cluster.operators().size())
                .mapToObj(id -> new DirectVolume(
                        deployment.getDataDirectory(Deployment.getOperatorName(cluster.generation(), id))))
                .filter(volume -> OfflineLogReader.hasLog(volume) && hasCommonEntry(log, volume))
                .count();
        return sharingCount > cluster.operators().size() / 2;
    }

    private static boolean hasCommonEntry(OfflineLogReader log, Volume otherVolume) {
        try (var other = new OfflineLogReader(otherVolume)) {
            long index = Math.max(1, Math.max(log.getBaseIndex(), other.getBaseIndex()));
            return log.findTerm(index) > 0 && log.findTerm(index) == other.findTerm(index);
        }
    }
}
