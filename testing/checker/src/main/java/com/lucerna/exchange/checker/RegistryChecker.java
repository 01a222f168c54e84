package com.lucerna.exchange.checker;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the checkpoints that the registry lists over time. Not thread-safe. */
public final class RegistryChecker {
    private final ViolationLog violations;
    private final NavigableMap<Long, Entry> entriesByEpoch = new TreeMap<>();

    private record Entry(int generation, long inputPosition, Object body) {}

    public RegistryChecker(ViolationLog violations) {
        this.violations = violations;
    }

    /** Checks a listed checkpoint. {@code body} is its signed content, compared with {@code equals}. */
    public void checkCheckpoint(long epoch, int generation, long inputPosition, Object body) {
        var entry = new Entry(generation, inputPosition, body);
        Entry previous = entriesByEpoch.put(epoch, entry);
        if (previous != null && !previous.equals(entry)) {
            violations.report(Promise.P5, "epoch=" + epoch + " was registered as " + previous.body + " and as " + body);
        } else if (previous == null) {
            checkOrder(entriesByEpoch.lowerEntry(epoch), Map.entry(epoch, entry));
            checkOrder(Map.entry(epoch, entry), entriesByEpoch.higherEntry(epoch));
        }
    }

    /** Checks that each checkpoint from {@code handoffEpoch} on is of {@code generation} or a later one. */
    public void checkHandoff(long handoffEpoch, int generation) {
        entriesByEpoch.tailMap(handoffEpoch).forEach((epoch, entry) -> {
            if (entry.generation < generation) {
                violations.report(
                        Promise.P6,
                        "epoch=" + epoch + " was registered by generation=" + entry.generation + " after generation="
                                + generation + " took over at handoffEpoch=" + handoffEpoch);
            }
        });
    }

    public void checkVault(long vaultBalance, long depositedTotal, long paidTotal, long exchangeWithdrawnTotal) {
        if (vaultBalance != depositedTotal - paidTotal) {
            violations.report(
                    Promise.P11,
                    "vaultBalance=" + vaultBalance + " differs from depositedTotal=" + depositedTotal
                            + " less paidTotal=" + paidTotal);
        }
        if (paidTotal > exchangeWithdrawnTotal) {
            violations.report(
                    Promise.P7,
                    "The registry has paidTotal=" + paidTotal + " but the exchange has debited withdrawnTotal="
                            + exchangeWithdrawnTotal);
        }
    }

    private void checkOrder(Map.@Nullable Entry<Long, Entry> earlier, Map.@Nullable Entry<Long, Entry> later) {
        if (earlier == null || later == null) {
            return;
        }
        String epochs = "epoch=" + later.getKey() + " follows epoch=" + earlier.getKey() + " with a lower ";
        if (later.getValue().generation < earlier.getValue().generation) {
            violations.report(Promise.P6, epochs + "generation=" + later.getValue().generation);
        }
        if (later.getValue().inputPosition < earlier.getValue().inputPosition) {
            violations.report(Promise.P5, epochs + "inputPosition=" + later.getValue().inputPosition);
        }
    }
}
