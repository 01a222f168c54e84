package com.lucerna.exchange.checker;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Counts violations by promise and keeps the first few descriptions of each. Thread-safe. */
public final class ViolationLog {
    private static final int MAX_EXAMPLE_COUNT = 6;

    private final Map<Promise, Violation> violations = new EnumMap<>(Promise.class);

    public void report(Promise promise, String description) {
        addViolation(new Violation(promise, 1, List.of(description)));
    }

    public synchronized void addViolation(Violation violation) {
        violations.merge(violation.promise(), violation, ViolationLog::combineViolations);
    }

    public synchronized List<Violation> getViolations() {
        return List.copyOf(violations.values());
    }

    private static Violation combineViolations(Violation first, Violation second) {
        List<String> examples = Stream.concat(first.examples().stream(), second.examples().stream())
                .limit(MAX_EXAMPLE_COUNT)
                .toList();
        return new Violation(first.promise(), first.count() + second.count(), examples);
    }
}
