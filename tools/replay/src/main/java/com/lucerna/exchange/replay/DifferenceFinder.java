package com.lucerna.exchange.replay;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.StateRecord;
import com.lucerna.exchange.engine.snapshot.ChunkDescriber;
import com.lucerna.exchange.replication.snapshot.ChunkDescriptor;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.LogEntry;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Prints the first difference of two logs, traces or snapshots. Each method returns whether it found one. */
final class DifferenceFinder {
    private static final int MAX_PRINTED_INPUTS = 50;

    private final PrintWriter out;
    private boolean hasCompared;

    DifferenceFinder(PrintWriter out) {
        this.out = out;
    }

    /** Throws unless an entry or a snapshot was equal on both sides. */
    void checkOverlap() {
        if (!hasCompared) {
            throw new UserInputException(
                    "nothing was compared: the two sides share no position and no snapshot's epoch");
        }
    }

    /** Compares the steps at the input positions that both sides hold; each supplier returns null at its end. */
    boolean compareSteps(Supplier<TraceFile.@Nullable Step> leftSteps, Supplier<TraceFile.@Nullable Step> rightSteps) {
        long comparedCount = 0;
        TraceFile.Step left = leftSteps.get();
        TraceFile.Step right = rightSteps.get();
        while (left != null && right != null) {
            int order = Long.compare(left.entry().getPosition(), right.entry().getPosition());
            if (order == 0) {
                if (compareStep(left, right)) {
                    return true;
                }
                comparedCount++;
                hasCompared = true;
            }
            left = order <= 0 ? leftSteps.get() : left;
            right = order >= 0 ? rightSteps.get() : right;
        }
        out.println("entries: no difference at the " + comparedCount + " positions that both hold");
        return false;
    }

    boolean compareSnapshots(StoredSnapshot left, StoredSnapshot right) {
        String label = "snapshots " + left.baseName() + " and " + right.baseName();
        List<ChunkDescriptor> leftChunks = left.manifest().chunks();
        List<ChunkDescriptor> rightChunks = right.manifest().chunks();
        if (leftChunks.equals(rightChunks)) {
            // Equal manifests say nothing about the files of the chunks.
            left.readChunks(leftChunks, (_, _) -> {});
            right.readChunks(rightChunks, (_, _) -> {});
            out.println(label + ": no difference");
            hasCompared = true;
            return false;
        }
        // The cluster chunk holds the output hash, which almost any difference changes, so the search goes on after it.
        for (int index = 0; index < Math.max(leftChunks.size(), rightChunks.size()); index++) {
            if (index >= Math.min(leftChunks.size(), rightChunks.size())
                    || !leftChunks
                            .get(index)
                            .hash()
                            .equals(rightChunks.get(index).hash())) {
                printFirstDifference(
                        label + " differ in chunk=" + index, describeChunk(left, index), describeChunk(right, index));
                if (index > 0) {
                    break;
                }
            }
        }
        return true;
    }

    private boolean compareStep(TraceFile.Step left, TraceFile.Step right) {
        long position = left.entry().getPosition();
        if (!areEntriesEqual(left.entry(), right.entry())) {
            printFirstDifference(
                    "inputs differ at position=" + position,
                    MessageText.describeEntry(left.entry()),
                    MessageText.describeEntry(right.entry()));
            return true;
        }
        if (left.outputs().compareTo(right.outputs()) == 0) {
            return false;
        }
        printFirstDifference(
                "outputs differ at position=" + position,
                MessageText.describeOutputs(left.outputs()),
                MessageText.describeOutputs(right.outputs()));
        MessageText.describeEntry(left.entry()).stream()
                .limit(MAX_PRINTED_INPUTS)
                .forEach(input -> out.println("  input: " + formatRecord(input)));
        return true;
    }

    /** Ignores the expected hash, which only an imported entry has. */
    private static boolean areEntriesEqual(LogEntry left, LogEntry right) {
        return left.getKind() == right.getKind()
                && left.getGeneration() == right.getGeneration()
                && left.getTimeMs() == right.getTimeMs()
                && getPayload(left).compareTo(getPayload(right)) == 0;
    }

    private static DirectBuffer getPayload(LogEntry entry) {
        return new UnsafeBuffer(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
    }

    private static List<StateRecord> describeChunk(StoredSnapshot snapshot, int index) {
        List<StateRecord> records = new ArrayList<>();
        snapshot.readChunks(
                snapshot.manifest().chunks().stream().skip(index).limit(1).toList(),
                (chunk, buffer) -> records.addAll(
                        index == 0
                                ? List.of(new StateRecord(
                                        "cluster",
                                        0,
                                        MessageText.parseFields(
                                                ClusterChunk.decode(buffer, 0, chunk.length())
                                                        .toString(),
                                                ",? ")))
                                : ChunkDescriber.describeChunk(buffer, 0, chunk.length())));
        return records;
    }

    private void printFirstDifference(String label, List<StateRecord> left, List<StateRecord> right) {
        int index = findFirstDifference(left, right);
        if (index == Math.max(left.size(), right.size())) {
            out.println(label + ": the bytes differ outside every named field");
            return;
        }
        StateRecord record = (index < left.size() ? left : right).get(index);
        String description = label + ": record=" + record.table() + "[" + record.index() + "]";
        if (index < Math.min(left.size(), right.size())
                && record.table().equals(right.get(index).table())) {
            List<StateRecord.Field> otherFields = right.get(index).fields();
            int fieldIndex = findFirstDifference(record.fields(), otherFields);
            if (fieldIndex < Math.min(record.fields().size(), otherFields.size())) {
                StateRecord.Field field = record.fields().get(fieldIndex);
                description += " field=" + field.name() + " left=" + field.value() + " right="
                        + otherFields.get(fieldIndex).value();
            }
        }
        out.println(description);
        out.println("  left:  " + (index < left.size() ? formatRecord(left.get(index)) : "no record"));
        out.println("  right: " + (index < right.size() ? formatRecord(right.get(index)) : "no record"));
    }

    private static int findFirstDifference(List<?> left, List<?> right) {
        int index = Arrays.mismatch(left.toArray(), right.toArray());
        return index < 0 ? left.size() : index;
    }

    private static String formatRecord(StateRecord record) {
        return record.fields().stream()
                .map(field -> field.name() + "=" + field.value())
                .collect(Collectors.joining(" ", record.table() + "[" + record.index() + "] ", ""));
    }
}
