package com.lucerna.exchange.operator.sequencer;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;

/**
 * An exhaustive search of three gateways beside one committed log (journal/witness-set.md). Gateway 0 can be excluded and readmitted
 * at any time, the leader changes once, and any gateway can lose its disk. A history ends with a recovery that lacks an operator,
 * and in which any gateway's disk can be an old copy. Only gateway 0 releases entries, because it has every step that the others would add.
 */
final class RecoveryModel {
    private static final int GATEWAY_COUNT = 3;
    private static final Leader INITIAL_LEADER = new Leader(0, Notice.NONE, false, Notice.NONE);

    /** The rules of the product, which a search can omit one at a time. */
    enum Rule {
        LOGS_ARE_ASKED,
        EMPTY_DISK_AWAITS_A_READ,
        DEPOSED_NOTICE_IS_REJECTED
    }

    /** An {@code ExclusionRecord}. Index 0 means that there is none. */
    record Notice(int index, boolean excludes) {
        static final Notice NONE = new Notice(0, false);

        int encodeBits() {
            return index << 1 | (excludes ? 1 : 0);
        }
    }

    record Disk(int watermark, Notice notice, boolean isComplete) {
        static final Disk EMPTY = new Disk(0, Notice.NONE, false);

        int encodeBits() {
            return (watermark << 4 | notice.encodeBits()) << 1 | (isComplete ? 1 : 0);
        }

        Disk addEntry(int index) {
            return new Disk(Math.max(watermark, index), notice, isComplete);
        }
    }

    /** Bit i of {@code exclusionMask} tells whether gateway 0 is excluded after entry i. */
    record Log(int length, int exclusionMask) {
        boolean isExcludedAt(int index) {
            return (exclusionMask >> index & 1) != 0;
        }

        Log append(boolean excludes) {
            return new Log(length + 1, exclusionMask | (excludes ? 2 << length : 0));
        }

        Log getPrefix(int prefixLength) {
            return new Log(prefixLength, exclusionMask & ((2 << prefixLength) - 1));
        }
    }

    /** {@code termStartIndex} is 0 for the first leader. {@code isConfirmed} means that gateway 1 or 2 has reported {@code notice}. */
    private record Leader(int termStartIndex, Notice notice, boolean isConfirmed, Notice deposedNotice) {}

    private record State(Log log, Leader leader, List<Disk> disks, int releasedIndex) {
        State withLeader(Log newLog, Leader newLeader) {
            return new State(newLog, newLeader, disks, releasedIndex);
        }

        State withDisk(int gateway, Disk disk) {
            return new State(log, leader, replaceDisk(disks, gateway, disk), releasedIndex);
        }

        /** Returns an encoding that is equal for states that differ only in the order of gateways 1 and 2. */
        long encodeKey() {
            long key = ((long) log.exclusionMask() << 3 | log.length()) << 3 | releasedIndex;
            key = (key << 3 | leader.termStartIndex()) << 1 | (leader.isConfirmed() ? 1 : 0);
            key = (key << 4 | leader.notice().encodeBits()) << 4
                    | leader.deposedNotice().encodeBits();
            int first = disks.get(1).encodeBits();
            int second = disks.get(2).encodeBits();
            return ((key << 8 | disks.get(0).encodeBits()) << 8 | Math.min(first, second)) << 8
                    | Math.max(first, second);
        }
    }

    /** All that a recovery sees: the longest answering log and the gateways' disks. A missing gateway counts as an empty one. */
    record Evidence(Log log, List<Disk> disks) {}

    /** A recovery that elects a leader without a released entry. Bit g of {@code rollbackMask} is set if gateway g has an old disk. */
    record Loss(Evidence evidence, int rollbackMask, int lastReadmissionIndex) {}

    final Set<Loss> losses = new HashSet<>();

    /** The evidence of the recoveries in which no disk of any server is an old copy. */
    final Set<Evidence> evidenceWithoutRollback = new HashSet<>();

    private final int maxLogLength;
    private final Set<Rule> rules;
    private final LongHashSet stateKeys = new LongHashSet();
    private final LongHashSet outageKeys = new LongHashSet();
    private final LongHashSet rollbackKeys = new LongHashSet();

    RecoveryModel(int maxLogLength, Set<Rule> rules) {
        this.maxLogLength = maxLogLength;
        this.rules = rules;
        var disk = new Disk(0, Notice.NONE, true);
        var queue = new ArrayDeque<>(List.of(new State(new Log(0, 0), INITIAL_LEADER, List.of(disk, disk, disk), 0)));
        Consumer<State> visitor = next -> {
            if (stateKeys.add(next.encodeKey())) {
                queue.addLast(next);
            }
        };
        while (!queue.isEmpty()) {
            State state = queue.removeFirst();
            visitLeaderSteps(state, visitor);
            IntStream.range(0, GATEWAY_COUNT).forEach(gateway -> visitGatewaySteps(state, gateway, visitor));
            if (outageKeys.add(state.withLeader(state.log(), INITIAL_LEADER).encodeKey())) {
                evidenceWithoutRollback.add(new Evidence(state.log(), state.disks()));
                evidenceWithoutRollback.add(new Evidence(
                        state.log(),
                        List.of(
                                state.disks().get(0),
                                state.disks().get(2),
                                state.disks().get(1))));
                visitRollbacks(state, state.disks(), 0, 0);
            }
        }
    }

    int getStateCount() {
        return stateKeys.size();
    }

    private static List<Disk> replaceDisk(List<Disk> disks, int gateway, Disk disk) {
        List<Disk> copy = new ArrayList<>(disks);
        copy.set(gateway, disk);
        return List.copyOf(copy);
    }

    private void visitLeaderSteps(State state, Consumer<State> visitor) {
        Log log = state.log();
        Leader leader = state.leader();
        boolean isExcluded = log.isExcludedAt(log.length());
        if (log.length() > leader.notice().index()) {
            for (boolean excludes : List.of(false, isExcluded)) {
                var next = new Leader(
                        leader.termStartIndex(), new Notice(log.length(), excludes), false, leader.deposedNotice());
                visitor.accept(state.withLeader(log, next));
            }
        }
        if (log.length() == maxLogLength) {
            return;
        }
        visitor.accept(state.withLeader(log.append(isExcluded), leader));
        if (!isExcluded || (leader.isConfirmed() && !leader.notice().excludes())) {
            visitor.accept(state.withLeader(log.append(!isExcluded), leader));
        }
        if (leader.termStartIndex() == 0) {
            visitor.accept(state.withLeader(
                    log.append(isExcluded), new Leader(log.length() + 1, Notice.NONE, false, leader.notice())));
        }
    }

    private void visitGatewaySteps(State state, int gateway, Consumer<State> visitor) {
        Log log = state.log();
        Disk disk = state.disks().get(gateway);
        visitor.accept(state.withDisk(gateway, Disk.EMPTY));
        // A frame of any earlier entry can still reach gateway 0.
        for (int index = gateway == 0 ? 1 : log.length(); index <= log.length(); index++) {
            boolean getsOutputs = gateway != 0 || !log.isExcludedAt(index);
            boolean isComplete = disk.isComplete() || !rules.contains(Rule.EMPTY_DISK_AWAITS_A_READ);
            State next =
                    state.withDisk(gateway, new Disk(Math.max(disk.watermark(), index), disk.notice(), isComplete));
            visitor.accept(next);
            if (gateway == 0 && getsOutputs && index > state.releasedIndex()) {
                visitor.accept(new State(log, state.leader(), next.disks(), index));
            }
            if (getsOutputs && index == log.length()) {
                visitor.accept(state.withDisk(gateway, new Disk(index, disk.notice(), true)));
            }
        }
        if (gateway != 0) {
            Leader leader = state.leader();
            Disk stored = storeNotice(disk, leader.notice(), false);
            boolean isConfirmed = leader.isConfirmed()
                    || (stored.notice().equals(leader.notice())
                            && stored.notice().index() > 0);
            visitor.accept(state.withDisk(gateway, stored)
                    .withLeader(
                            log,
                            new Leader(leader.termStartIndex(), leader.notice(), isConfirmed, leader.deposedNotice())));
            boolean isSuperseded =
                    disk.watermark() >= leader.termStartIndex() && rules.contains(Rule.DEPOSED_NOTICE_IS_REJECTED);
            visitor.accept(state.withDisk(gateway, storeNotice(disk, leader.deposedNotice(), isSuperseded)));
        }
    }

    private static Disk storeNotice(Disk disk, Notice notice, boolean isSuperseded) {
        boolean isStored =
                notice.index() > disk.notice().index() && (!notice.excludes() || (disk.isComplete() && !isSuperseded));
        return (isStored ? new Disk(disk.watermark(), notice, disk.isComplete()) : disk).addEntry(notice.index());
    }

    /** An old copy has any watermark, and any record that a leader can have sent by then. */
    private void visitRollbacks(State state, List<Disk> disks, int gateway, int rollbackMask) {
        if (gateway == GATEWAY_COUNT) {
            if (rollbackKeys.add(
                    new State(state.log(), INITIAL_LEADER, disks, state.releasedIndex()).encodeKey() << GATEWAY_COUNT
                            | rollbackMask)) {
                recordLosses(state, disks, rollbackMask);
            }
            return;
        }
        if (disks.get(gateway).watermark() < state.releasedIndex()) {
            visitRollbacks(state, disks, gateway + 1, rollbackMask);
        }
        // A watermark from the released entry on exposes the loss.
        for (int watermark = 0; watermark < state.releasedIndex(); watermark++) {
            for (int index = 0; index <= (gateway == 0 ? 0 : watermark); index++) {
                for (boolean excludes : state.log().isExcludedAt(index) ? List.of(false, true) : List.of(false)) {
                    var copy = new Disk(watermark, new Notice(index, excludes), true);
                    visitRollbacks(state, replaceDisk(disks, gateway, copy), gateway + 1, rollbackMask | 1 << gateway);
                }
            }
        }
    }

    private void recordLosses(State state, List<Disk> disks, int rollbackMask) {
        Log log = state.log();
        int readmissionIndex = state.releasedIndex();
        while (readmissionIndex > 0
                && !(log.isExcludedAt(readmissionIndex - 1) && !log.isExcludedAt(readmissionIndex))) {
            readmissionIndex--;
        }
        int floorIndex = Math.max(
                disks.get(0).watermark(),
                Math.max(disks.get(1).watermark(), disks.get(2).watermark()));
        for (int length = floorIndex; length < state.releasedIndex(); length++) {
            var evidence = new Evidence(log.getPrefix(length), disks);
            if (isRecoveryComplete(evidence)) {
                losses.add(new Loss(evidence, rollbackMask, readmissionIndex));
            }
        }
    }

    boolean isRecoveryComplete(Evidence evidence) {
        List<Disk> disks = evidence.disks();
        return disks.get(1).isComplete()
                && disks.get(2).isComplete()
                && (disks.get(0).isComplete() || (isExclusionRecorded(evidence) && !isReadmissionLogged(evidence)));
    }

    static boolean isExclusionRecorded(Evidence evidence) {
        return evidence.disks().get(1).notice().excludes()
                && evidence.disks().get(2).notice().excludes();
    }

    boolean isReadmissionLogged(Evidence evidence) {
        int recordIndex = Math.max(
                evidence.disks().get(1).notice().index(),
                evidence.disks().get(2).notice().index());
        return rules.contains(Rule.LOGS_ARE_ASKED)
                && IntStream.rangeClosed(recordIndex + 1, evidence.log().length())
                        .anyMatch(index -> !evidence.log().isExcludedAt(index));
    }
}
