package com.lucerna.exchange.checker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RegistryCheckerTest {
    private final ViolationLog violations = new ViolationLog();
    private final RegistryChecker checker = new RegistryChecker(violations);

    @Test
    void acceptsRepeatsGapsAndLateArrivals() {
        checker.checkCheckpoint(1, 1, 10, "a");
        checker.checkCheckpoint(4, 2, 40, "d");
        checker.checkCheckpoint(2, 1, 20, "b");
        checker.checkCheckpoint(1, 1, 10, "a");
        checker.checkHandoff(3, 2);
        checker.checkVault(70, 100, 30, 45);

        assertThat(violations.getViolations()).isEmpty();
    }

    @Test
    void reportsSecondCheckpointOfEpoch() {
        checker.checkCheckpoint(1, 1, 10, "a");
        checker.checkCheckpoint(1, 1, 10, "b");

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P5);
    }

    @Test
    void reportsOldClusterAtHandoffEpoch() {
        checker.checkCheckpoint(3, 1, 30, "c");
        checker.checkHandoff(3, 2);

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P6);
    }

    @Test
    void reportsVaultThatPaidTooMuch() {
        checker.checkVault(69, 100, 30, 29);

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P7, Promise.P11);
    }
}
