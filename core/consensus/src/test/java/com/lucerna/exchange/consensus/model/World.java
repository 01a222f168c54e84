package com.lucerna.exchange.consensus.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** One seeded run: three or five operators, three gateways, their network and faults, and the checks that need a global view. */
final class World {
    private static final int EPISODE_COUNT = 12;
    private static final int MAX_RESUMPTION_TICKS = 600;

    private record Image(List<Operator.Disk> operatorDisks, List<Gateway.Disk> gatewayDisks) {}

    final Variant variant;
    final Faults faults;
    final SplittableRandom random;

    /** The share of the tails that the leader sends. With 0, the run has the protocol without tails. */
    final int tailPercent;

    /** Whether all clients use gateway 0, which often fails after a release, and no handoff runs, so that the other gateways learn little. */
    final boolean isQuiet;

    /** The last entries of the released outputs, and the handoff decisions that left the cluster, less those that a fork has excusably lost. */
    final Set<Entry> releases = new LinkedHashSet<>();

    final List<Operator> operators;
    final List<Gateway> gateways;
    boolean isLossDeclared;
    boolean areRepairsFailing;
    int releaseCount;
    int tailReleaseCount;
    int repairCount;
    int exclusionUseCount;
    int decisionCount;
    int forkCount;

    private final List<Runnable> messages = new ArrayList<>();
    private final List<Runnable> delayedOutputs = new ArrayList<>();
    private final List<Image> images = new ArrayList<>();
    private final Set<Entry> decisions = new LinkedHashSet<>();

    /** The log and term of the latest leader: by term without forks, and by time with them. */
    private Entry electedLog = Entry.ROOT;

    private long electedTerm;
    private boolean isEpisodeOver;
    private boolean isUnreliable;
    private Image preRollbackImage;

    World(Variant variant, Faults faults, long seed) {
        this.variant = variant;
        this.faults = faults;
        random = new SplittableRandom(seed);
        tailPercent = List.of(0, 20, 90).get(random.nextInt(3));
        isQuiet = drawChance(35);
        operators = IntStream.range(0, seed % 4 == 0 ? 5 : 3)
                .mapToObj(id -> new Operator(id, this))
                .toList();
        gateways = IntStream.range(0, 3).mapToObj(id -> new Gateway(id, this)).toList();
        preRollbackImage = takeImage();
    }

    boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }

    boolean isMajority(int operatorCount) {
        return 2 * operatorCount > operators.size();
    }

    void sendToOperator(Operator receiver, Runnable handler) {
        messages.add(() -> {
            if (receiver.isRunning) {
                handler.run();
            }
        });
    }

    void sendToGateway(Gateway receiver, Runnable handler) {
        messages.add(() -> {
            if (receiver.isRunning) {
                handler.run();
            }
        });
    }

    /** Some outputs wait in the queue of a gateway until the next election. */
    void sendOutputs(Gateway gateway, Entry entry) {
        if (drawChance(5)) {
            delayedOutputs.add(() -> sendToGateway(gateway, () -> gateway.releaseOutputs(entry)));
            markFragileState();
        } else {
            sendToGateway(gateway, () -> gateway.releaseOutputs(entry));
        }
    }

    void run() {
        images.add(takeImage());
        for (int episode = 0; episode < EPISODE_COUNT; episode++) {
            injectFaults();
            runUnreliably(drawChance(25) ? random.nextInt(20, 300) : 1_500);
            if (faults == Faults.POWER_LOSSES && drawChance(30)) {
                checkResumption();
            }
        }
    }

    private Image takeImage() {
        return new Image(
                operators.stream().map(operator -> operator.disk).toList(),
                gateways.stream().map(gateway -> gateway.disk).toList());
    }

    /** An operator that neither runs nor restarts is paused. */
    private void injectFaults() {
        int imageAge = drawChance(faults == Faults.FORKS ? 50 : 90)
                ? Math.min(random.nextInt(drawChance(50) ? 4 : 20), images.size() - 1)
                : random.nextInt(images.size());
        Image image = images.get(images.size() - 1 - imageAge);
        if (faults == Faults.OPERATOR_ROLLBACKS && !releases.stream().allMatch(this::isOnAnyDisk)) {
            // No recovery could end any more, so the disks from before the last rollback return.
            operators.forEach(operator -> restoreDisk(operator, preRollbackImage));
            selectRunningOperators(operators.size());
            return;
        }
        preRollbackImage = takeImage();
        boolean isRollback = faults != Faults.POWER_LOSSES && drawChance(50);
        int restartPercent = random.nextInt(101);
        selectRunningOperators(drawChance(50) ? operators.size() : operators.size() / 2 + 1);
        for (Operator operator : operators) {
            if (isRollback && drawChance(operator.isRunning ? 80 : 10)) {
                restoreDisk(operator, image);
            } else if (drawChance(restartPercent)) {
                operator.restart();
            }
        }
        boolean keepsGatewayOutage = drawChance(50);
        for (Gateway gateway : gateways) {
            gateway.isRunning = keepsGatewayOutage ? gateway.isRunning : drawChance(80);
            if (isRollback && faults == Faults.FORKS && drawChance(80)) {
                gateway.disk = image.gatewayDisks().get(gateway.id);
            }
        }
        isLossDeclared = faults == Faults.FORKS && drawChance(50);
    }

    private boolean isOnAnyDisk(Entry entry) {
        return operators.stream()
                .anyMatch(operator -> operator.disk.log().last().descendsFrom(entry));
    }

    private static void restoreDisk(Operator operator, Image image) {
        operator.disk = image.operatorDisks().get(operator.id);
        operator.restart();
    }

    private void selectRunningOperators(int runningCount) {
        List<Operator> shuffledOperators = new ArrayList<>(operators);
        Collections.shuffle(shuffledOperators, random);
        shuffledOperators.forEach(operator -> operator.isRunning = shuffledOperators.indexOf(operator) < runningCount);
    }

    /** The messages that are in flight at its end arrive in a later episode. */
    private void runUnreliably(int stepCount) {
        areRepairsFailing = drawChance(25);
        int lossPercent = random.nextInt(15);
        List<Runnable> lateMessages = new ArrayList<>();
        isEpisodeOver = false;
        isUnreliable = true;
        for (int step = 0; step < stepCount && !isEpisodeOver; step++) {
            if (messages.isEmpty() || drawChance(2)) {
                runRandomTimer();
                continue;
            }
            Runnable message = messages.remove(drawChance(70) ? 0 : random.nextInt(messages.size()));
            if (!drawChance(lossPercent)) {
                message.run();
            } else if (drawChance(20)) {
                lateMessages.add(message);
            }
            if (random.nextInt(25) == 0) {
                images.add(takeImage());
            }
            if (!isQuiet && random.nextInt(150) == 0) {
                int silentId = random.nextInt(gateways.size() + 1);
                gateways.forEach(gateway -> gateway.isRunning = gateway.id != silentId);
            }
            if (!lateMessages.isEmpty() && random.nextInt(80) == 0) {
                messages.add(lateMessages.removeFirst());
            }
        }
        isUnreliable = false;
        messages.addAll(lateMessages);
    }

    private void runRandomTimer() {
        Operator operator = operators.get(random.nextInt(operators.size()));
        if (operator.isRunning) {
            operator.runTimer();
        }
    }

    private void checkResumption() {
        messages.clear();
        areRepairsFailing = false;
        selectRunningOperators(operators.size() / 2 + 1);
        operators.stream().filter(_ -> drawChance(70)).forEach(Operator::restart);
        gateways.forEach(gateway -> gateway.isRunning = true);
        int initialCount = releaseCount;
        for (int tick = 0; releaseCount == initialCount; tick++) {
            Violation.NO_RESUMPTION.check(tick < MAX_RESUMPTION_TICKS);
            runRandomTimer();
            while (!messages.isEmpty()) {
                messages.removeFirst().run();
            }
        }
    }

    void recordRelease(Entry entry) {
        releaseCount++;
        gateways.getFirst().isRunning &= !(isQuiet && isUnreliable && drawChance(50));
        addRelease(entry);
    }

    void recordDecision(Entry decision) {
        if (decisions.add(decision)) {
            decisionCount++;
            addRelease(decision);
        }
    }

    /** Often ends the episode, so that the next fault hits a state that few servers know of. */
    void markFragileState() {
        isEpisodeOver |= drawChance(20);
    }

    private void addRelease(Entry entry) {
        markFragileState();
        boolean isKept = entry.term == electedTerm || electedLog.descendsFrom(entry);
        Violation.LOSS.check(isKept || faults == Faults.FORKS);
        if (isKept) {
            // Without forks, the check of an entry covers those before it.
            releases.removeIf(
                    earlier -> faults != Faults.FORKS && !decisions.contains(entry) && entry.descendsFrom(earlier));
            releases.add(entry);
        }
    }

    /** {@code owedReleases} are those that the voters, or the servers that answered their queries, held. */
    void recordElection(Operator leader, List<Entry> owedReleases) {
        Entry log = leader.disk.log().last();
        if (faults == Faults.FORKS) {
            Violation.LOSS.check(
                    owedReleases.stream().filter(releases::contains).allMatch(log::descendsFrom));
            releases.removeIf(entry -> !log.descendsFrom(entry));
        } else if (leader.disk.term() < electedTerm) {
            return;
        }
        Violation.LOSS.check(releases.stream().allMatch(log::descendsFrom));
        if (faults == Faults.OPERATOR_ROLLBACKS) {
            List<Entry> hashedEntries = new ArrayList<>(leader.query.hashedEntries);
            hashedEntries.add(log.findLast(Entry.Kind.HASH));
            Violation.UNCHECKED_REPLAY.check(leader.query.replayedReleases.stream()
                    .filter(entry -> !decisions.contains(entry))
                    .allMatch(entry -> hashedEntries.stream().anyMatch(hashed -> hashed.descendsFrom(entry))));
        }
        delayedOutputs.forEach(Runnable::run);
        delayedOutputs.clear();
        electedLog = log;
        electedTerm = leader.disk.term();
    }

    void recordFork() {
        Violation.FALSE_FORK.check(faults == Faults.FORKS);
        forkCount++;
    }
}
