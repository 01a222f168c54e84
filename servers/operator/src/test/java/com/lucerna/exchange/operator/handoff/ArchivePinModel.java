package com.lucerna.exchange.operator.handoff;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.lucerna.exchange.protocol.sbe.ArchiveMode;
import com.lucerna.exchange.replication.state.ArchiveSlot;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.ClusterState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three operators with their real pins and two archives, under restarts, emptied disks, cut links, empty mount points,
 * declarations and handoffs. A position is also its log index and its log time. An operator hears its running peers at its
 * start, because archives report only to operators that have recovered. The first running operator leads.
 */
final class ArchivePinModel {
    private static final int EPOCH_LENGTH = 10;
    private static final long STEP_NS = 100_000_000;

    private static final class Operator {
        @Nullable
        ArchivePin pin;

        /** Null on an empty disk. */
        @Nullable
        ArchiveWatermark storedWatermark;

        boolean isCutFromArchives;
        int basePosition;
        int retiredPosition;
    }

    private static final class Archive {
        final BitSet volume = new BitSet();

        /** What it writes while its volume is not mounted. That is lost at the next start. */
        @Nullable
        BitSet mountPoint;

        final int id;
        boolean isRunning = true;

        Archive(int id) {
            this.id = id;
        }

        BitSet getEntries() {
            return mountPoint == null ? volume : mountPoint;
        }

        boolean hasHole() {
            return volume.nextClearBit(1) < volume.length();
        }

        int getLastPosition() {
            return Math.max(0, getEntries().length() - 1);
        }

        ArchiveSlot createReport() {
            int last = getLastPosition();
            return new ArchiveSlot(id, getEntries().nextSetBit(0), getEntries().previousClearBit(last) + 1, last, last);
        }
    }

    private final int seed;
    private final SplittableRandom random;
    private final boolean allowsDeclarations;
    private final boolean findsOldestEntry;
    private final List<Archive> archives = List.of(new Archive(0), new Archive(1));

    /** The entries that have been in an archive which starts early enough, and lacks only entries that are given up or already counted, unless each has a hole. */
    private final BitSet countedEntries = new BitSet();

    private List<Operator> operators = createOperators();
    private boolean hasDeclaration;
    private final List<Operator> retiredOperators = new ArrayList<>();
    private ClusterState loggedState = ArchivePinTest.logProgress(new ArchivePin());
    private int lastPosition = 1;
    private long nowNs;

    /** The entries up to this position are given up. */
    private int declaredPosition;

    /** The latest start of an archive that an operator took for the first after a declaration. */
    private int allowedFirstPosition = 1;

    ArchivePinModel(int seed, boolean findsOldestEntry) {
        this.findsOldestEntry = findsOldestEntry;
        this.seed = seed;
        random = new SplittableRandom(seed);
        allowsDeclarations = seed % 2 == 0;
        operators.forEach(this::startOperator);
        archives.forEach(this::copyEntries);
    }

    private static List<Operator> createOperators() {
        return Stream.generate(Operator::new).limit(3).toList();
    }

    void runRandomStep() {
        nowNs += STEP_NS;
        Operator operator = operators.get(random.nextInt(operators.size()));
        Archive archive = archives.get(random.nextInt(archives.size()));
        int choice = random.nextInt(200);
        if (choice < 40) {
            appendEntries(1 + random.nextInt(4));
        } else if (choice < 70) {
            copyEntries(archive);
        } else if (choice < 105) {
            sendReport(archive, operator);
        } else if (choice < 140) {
            sendStatus(operators.get(random.nextInt(operators.size())), operator);
        } else if (choice < 180) {
            pruneLog(operator);
        } else if (choice < 190) {
            startOperator(operator);
        } else {
            injectFault(operator, archive);
        }
    }

    private void appendEntries(int entryCount) {
        if (!hasMajority()) {
            return;
        }
        int previousCheckpointPosition = getCheckpointPosition();
        lastPosition += entryCount;
        ArchivePin leader = operators.stream()
                .map(each -> each.pin)
                .filter(Objects::nonNull)
                .findFirst()
                .orElseThrow();
        if (getCheckpointPosition() > previousCheckpointPosition || leader.isLoggingDue(loggedState)) {
            leader.recordEpochEnd(getCheckpointPosition(), getCheckpointPosition());
            loggedState = ArchivePinTest.logProgress(leader);
        }
    }

    private void injectFault(Operator operator, Archive archive) {
        switch (random.nextInt(12)) {
            case 0, 1 -> operator.pin = null;
            case 2 -> {
                emptyDisk(operator);
                operators.forEach(each -> each.pin = null);
            }
            case 3 -> emptyDisk(operator);
            case 4 -> operator.isCutFromArchives = !operator.isCutFromArchives;
            case 5, 6, 7, 8 -> {
                archive.isRunning = !archive.isRunning;
                archive.mountPoint = null;
            }
            case 9 -> {
                archive.isRunning = true;
                archive.mountPoint = new BitSet();
            }
            case 10 -> {
                retiredOperators.removeIf(
                        each -> countedEntries.nextClearBit(declaredPosition + 1) > each.retiredPosition);
                handOff();
            }
            default -> declareLost(operator);
        }
    }

    /** A majority of disks is never lost, so the other operators have recovered since their own losses. */
    private void emptyDisk(Operator operator) {
        if (operators.stream().allMatch(each -> each.storedWatermark != null)) {
            if (allowsDeclarations) {
                // A declaration that is lost with the only disk that has it must be repeated.
                operators.forEach(this::startOperator);
                operators.forEach(peer -> sendStatus(operator, peer));
            }
            operator.pin = null;
            operator.storedWatermark = null;
            operator.basePosition = getCheckpointPosition();
        }
    }

    /** One new operator may start only after the old cluster has stopped. */
    private void handOff() {
        operators.forEach(this::startOperator);
        List<Operator> sources = operators;
        retiredOperators.addAll(sources);
        sources.forEach(source -> source.retiredPosition = lastPosition);
        operators = createOperators();
        for (Operator operator : operators) {
            operator.basePosition = getCheckpointPosition();
        }
        for (Operator operator : operators.subList(0, 2)) {
            operator.pin = createPin(operator);
            sources.forEach(source -> sendStatus(source, operator));
        }
    }

    private void declareLost(Operator operator) {
        if (allowsDeclarations && operator.pin != null) {
            sampleState(operator.pin);
            operator.pin.declareArchivesLost();
            hasDeclaration = true;
            storeWatermark(operator, operator.pin);
        }
    }

    private ArchivePin createPin(Operator operator) {
        var pin = new ArchivePin();
        if (operator.storedWatermark != null) {
            pin.restoreWatermark(operator.storedWatermark);
        }
        pin.observeState(loggedState);
        pin.enablePin();
        return pin;
    }

    private void startOperator(Operator operator) {
        if (operator.pin != null) {
            return;
        }
        operator.pin = createPin(operator);
        for (Operator peer : operators) {
            sendStatus(peer, operator);
            sendStatus(operator, peer);
        }
    }

    private int getCheckpointPosition() {
        return lastPosition / EPOCH_LENGTH * EPOCH_LENGTH;
    }

    /** Returns the position after which the running operators hold all entries. */
    private int findHeldPosition() {
        return Stream.concat(operators.stream(), retiredOperators.stream())
                .filter(each -> each.pin != null)
                .mapToInt(each -> each.basePosition)
                .min()
                .orElseThrow();
    }

    private boolean hasMajority() {
        return operators.stream().filter(each -> each.pin != null).count() >= 2;
    }

    /** An archive whose last entry no running operator holds continues after the latest checkpoint or, with {@link #findsOldestEntry} and unless it is empty, at the oldest held entry. */
    private void copyEntries(Archive archive) {
        if (archive.isRunning && hasMajority()) {
            int last = archive.getLastPosition();
            boolean isHeld = findHeldPosition() < Math.max(1, last);
            int prunedPosition = findsOldestEntry && last > 0 ? findHeldPosition() : getCheckpointPosition();
            int first = isHeld ? last + 1 : Math.max(last, prunedPosition) + 1;
            archive.getEntries().set(first, Math.max(first, lastPosition + 1 - random.nextInt(3)));
        }
    }

    private void sendReport(Archive archive, Operator operator) {
        ArchivePin pin = operator.pin;
        if (pin == null || !archive.isRunning || operator.isCutFromArchives || !hasMajority()) {
            return;
        }
        sampleState(pin);
        boolean wasLost = isLost(pin);
        pin.recordReport(archive.createReport());
        if (wasLost && !isLost(pin)) {
            allowedFirstPosition =
                    Math.max(allowedFirstPosition, archive.getEntries().nextSetBit(0));
            declaredPosition = Math.max(declaredPosition, archive.getLastPosition());
        }
        recordCountedEntries(archive);
        storeWatermark(operator, pin);
    }

    private void storeWatermark(Operator operator, ArchivePin pin) {
        pin.observeState(loggedState);
        operator.storedWatermark = pin.getStoredWatermark();
    }

    private void recordCountedEntries(Archive archive) {
        ArchiveSlot report = archive.createReport();
        var entries = (BitSet) archive.getEntries().clone();
        entries.or(countedEntries);
        if (report.firstPosition() <= allowedFirstPosition
                && (entries.nextClearBit(declaredPosition + 1) > report.position()
                        || archives.stream().allMatch(Archive::hasHole))) {
            countedEntries.or(archive.getEntries());
        }
    }

    private static boolean isLost(ArchivePin pin) {
        return pin.getWatermark().mode() == ArchiveMode.LOST;
    }

    private void sendStatus(Operator sender, Operator receiver) {
        if (sender.pin != null && receiver.pin != null && !sender.equals(receiver)) {
            receiver.pin.mergeWatermark(sender.pin.getWatermark());
            storeWatermark(receiver, receiver.pin);
        }
    }

    private void sampleState(ArchivePin pin) {
        pin.sampleState(lastPosition / EPOCH_LENGTH + 1, lastPosition, lastPosition, lastPosition, nowNs);
        pin.observeState(loggedState);
    }

    /** Prunes as far as a short log would, and checks what a snapshot at the latest checkpoint may replace. */
    private void pruneLog(Operator operator) {
        ArchivePin pin = operator.pin;
        if (pin == null || !hasMajority()) {
            return;
        }
        sampleState(pin);
        int position = (int) Math.min(getCheckpointPosition(), pin.getPrunableIndex());
        operator.basePosition = Math.max(operator.basePosition, position);
        storeWatermark(operator, pin);
        if (isLost(pin)) {
            assertThat(hasDeclaration).as("mode=LOST requires a declaration").isTrue();
            declaredPosition = Math.max(declaredPosition, position);
            return;
        }
        int droppablePosition = pin.isUnarchived(getCheckpointPosition()) ? position : getCheckpointPosition();
        int missingPosition = countedEntries.nextClearBit(declaredPosition + 1);
        if (missingPosition <= droppablePosition) {
            fail("seed=%d: an operator with %s drops position=%d", seed, pin.getWatermark(), missingPosition);
        }
    }

    /**
     * The repaired archive has holes where the history was given up and no operator holds it, and must count without a
     * further declaration.
     */
    void assertPrunesAfterRepair() {
        Archive complete = startOperatorsAndArchive();
        complete.volume.or(countedEntries);
        complete.volume.set(Math.min(declaredPosition, findHeldPosition()) + 1, lastPosition + 1);
        assertPrunesBehind(complete);
    }

    /** The archive gets only the entries that operators hold, and must count after one declaration, whatever it lacks. */
    void assertPrunesAfterDeclaration() {
        Archive archive = startOperatorsAndArchive();
        archive.volume.set(findHeldPosition() + 1, lastPosition + 1);
        sampleState(operators.getFirst().pin);
        operators.getFirst().pin.declareArchivesLost();
        hasDeclaration = true;
        assertPrunesBehind(archive);
    }

    /** Starts all operators, and returns one archive that runs on its volume. */
    private Archive startOperatorsAndArchive() {
        operators.forEach(this::startOperator);
        Archive archive = archives.getFirst();
        archive.isRunning = true;
        archive.mountPoint = null;
        return archive;
    }

    /** Only one operator gets the reports of {@code complete}, and all must prune within three epochs. */
    private void assertPrunesBehind(Archive complete) {
        int repairPosition = lastPosition;
        List<Integer> basePositions = new ArrayList<>();
        for (int step = 0; step < 3 * EPOCH_LENGTH; step++) {
            nowNs += STEP_NS;
            lastPosition++;
            copyEntries(complete);
            Operator reached = operators.getFirst();
            reached.isCutFromArchives = false;
            sendReport(complete, reached);
            basePositions.clear();
            for (Operator operator : operators) {
                sendStatus(reached, operator);
                sendStatus(operator, reached);
                pruneLog(operator);
                basePositions.add(operator.basePosition);
            }
        }
        assertThat(basePositions)
                .as(
                        "the logs of seed=%d with %s and %s",
                        seed, operators.getFirst().pin.getWatermark(), complete.createReport())
                .allMatch(position -> position > repairPosition);
    }
}
