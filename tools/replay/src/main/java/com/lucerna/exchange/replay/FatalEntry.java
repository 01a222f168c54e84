package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.Engine;
import com.lucerna.exchange.engine.OutputBuffer;
import com.lucerna.exchange.operator.execution.EngineStallDetector;
import com.lucerna.exchange.protocol.Messages;
import com.lucerna.exchange.protocol.sbe.RequestsInputDecoder;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.MemoryMaintainer;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.EntryKind;
import com.lucerna.exchange.replication.state.LogEntry;
import com.lucerna.exchange.replication.state.RejectedBatch;
import com.lucerna.exchange.replication.state.StateMachine;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first entry of an operator's log that this build's engine does not finish.
 *
 * @param keyIdsBySessionId the key of each session that has requests in the entry
 * @param failure the exception, or how long the engine has run
 */
public record FatalEntry(LogAddress address, LogEntry entry, Map<Integer, Integer> keyIdsBySessionId, String failure) {
    /**
     * Executes the log after the newest certified snapshot one entry at a time, because a run of entries would not show which one
     * fails.
     */
    public static Optional<FatalEntry> findFatalEntry(Deployment deployment, String operatorName) {
        DataLocation source = DataLocation.resolveSource(deployment, operatorName);
        return PrunableFiles.readWithRetries(source, _ -> replayLog(deployment, source));
    }

    private static Optional<FatalEntry> replayLog(Deployment deployment, DataLocation source) {
        try (var history = new RecordedHistory(deployment, source, ReplaySource.Provider.NEWEST_EPOCH)) {
            var executing = new AtomicReference<@Nullable FatalEntry>();
            return StallWatchdog.runReplay(progress -> executeEntries(history, executing, progress))
                    .map(failure -> {
                        FatalEntry current = executing.get();
                        if (current == null) {
                            throw new UserInputException("the replay failed outside the engine: " + failure, failure);
                        }
                        return current.withFailure(failure.toString());
                    });
        }
    }

    /** Returns the entry's messages, and then the keys of their sessions, as lines of text. */
    public List<String> describeInputs() {
        Stream<String> messages = MessageText.describeEntry(entry).stream()
                .map(message -> message.fields().stream()
                        .map(field -> field.name() + "=" + field.value())
                        .collect(Collectors.joining(" ", message.table() + " ", "")));
        Stream<String> senders = keyIdsBySessionId.entrySet().stream()
                .map(sender -> "sender sessionId=" + sender.getKey() + " keyId=" + sender.getValue());
        return Stream.concat(messages, senders).toList();
    }

    private FatalEntry withFailure(String description) {
        return new FatalEntry(address, entry, keyIdsBySessionId, description);
    }

    /** Runs before the entry executes, because an engine that has thrown or loops cannot be read. */
    private static Map<Integer, Integer> findSenderKeyIds(LogEntry entry, Engine engine) {
        var keyIdsBySessionId = new TreeMap<Integer, Integer>();
        if (entry.getKind() == EntryKind.BATCH) {
            for (int offset : RejectedBatch.listLiveRequests(
                    entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength())) {
                int sessionId = Messages.wrapDecoder(new RequestsInputDecoder(), entry.getBuffer(), offset)
                        .sessionId();
                keyIdsBySessionId.put(sessionId, engine.findSessionKeyId(sessionId));
            }
        }
        return keyIdsBySessionId;
    }

    private static void executeEntries(
            RecordedHistory history, AtomicReference<@Nullable FatalEntry> executing, LongConsumer progress) {
        RestoredEpoch start = history.loadStartState();
        try (var machine = new StateMachine(start.cluster().copyState(), start.engine());
                var _ = new MemoryMaintainer(start.engine()::maintainMemory, 1)) {
            var output = new OutputBuffer(0);
            EntryCursor cursor = history.openEntries();
            for (LogEntry entry; (entry = cursor.readNextEntry()) != null; output.clear()) {
                executing.set(new FatalEntry(
                        history.getAddress(cursor),
                        LogEntry.fromBytes(entry.copyBytes()),
                        findSenderKeyIds(entry, start.engine()),
                        ""));
                progress.accept(entry.getPosition());
                machine.applyEntry(entry, output);
                progress.accept(EngineStallDetector.IDLE);
                executing.set(null);
            }
        }
    }
}
