package com.lucerna.exchange.consensus;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Compares the ancestries that the peers have reported within the recovery timeout, so a fork counts until one side has stopped. */
final class ForkDetector {
    private record Report(Ancestry ancestry, long timeNs) {}

    private final NodeState state;
    private final Map<Integer, Report> reportsByPeerId = new TreeMap<>();

    ForkDetector(NodeState state) {
        this.state = state;
    }

    void recordAncestry(int peerId, Ancestry ancestry) {
        reportsByPeerId.put(peerId, new Report(ancestry, state.getNowNs()));
    }

    /** Returns a fork if no log contains the {@link #listRequiredIds required branches} of all. */
    Optional<Fork> findFork() {
        Map<Integer, Ancestry> ancestries = new TreeMap<>();
        ancestries.put(state.config.nodeId(), state.branches.getAncestry());
        reportsByPeerId.forEach((peerId, report) -> {
            if (state.getNowNs() - report.timeNs()
                    < state.config.recoveryTimeout().toNanos()) {
                ancestries.put(peerId, report.ancestry());
            }
        });
        ancestries.values().removeIf(ancestry -> !ancestry.isTracked());
        List<Long> requiredIds = listRequiredIds(List.copyOf(ancestries.values()));
        if (requiredIds.isEmpty()
                || ancestries.values().stream()
                        .anyMatch(ancestry -> ancestry.branchIds().containsAll(requiredIds))) {
            return Optional.empty();
        }
        Set<Integer> firstIds = selectHolders(ancestries, requiredIds.getLast());
        return requiredIds.reversed().stream()
                .map(branchId -> selectHolders(ancestries, branchId))
                .filter(holderIds -> !firstIds.isEmpty()
                        && !holderIds.isEmpty()
                        && holderIds.stream().noneMatch(firstIds::contains))
                .findFirst()
                .map(secondIds -> new Fork(firstIds, secondIds));
    }

    private static Set<Integer> selectHolders(Map<Integer, Ancestry> ancestries, long branchId) {
        return ancestries.entrySet().stream()
                .filter(entry -> entry.getValue().containsBranch(branchId))
                .map(Map.Entry::getKey)
                .collect(Collectors.toUnmodifiableSet());
    }

    /**
     * Returns the confirmed branches in ascending order. A node that has stored none, as on a disk of an earlier release, stands for the
     * branch of its snapshot if that is later than all of them.
     */
    static List<Long> listRequiredIds(List<Ancestry> ancestries) {
        long latestId =
                ancestries.stream().mapToLong(Ancestry::confirmedId).max().orElse(0);
        return ancestries.stream()
                .filter(ancestry -> ancestry.confirmedId() != 0
                        || (latestId != 0
                                && ancestry.isTracked()
                                && ancestry.branchIds().getFirst() > latestId))
                .map(ancestry -> ancestry.confirmedId() != 0
                        ? ancestry.confirmedId()
                        : ancestry.branchIds().getFirst())
                .distinct()
                .sorted()
                .toList();
    }
}
