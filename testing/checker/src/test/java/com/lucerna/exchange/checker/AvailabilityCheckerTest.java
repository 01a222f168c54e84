package com.lucerna.exchange.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.checker.AvailabilityChecker.Interval;
import com.lucerna.exchange.checker.AvailabilityChecker.Second;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AvailabilityCheckerTest {
    private static final Second NORMAL = new Second(1_000, 1_000, 0);
    private static final Second REFUSING = new Second(1_000, 0, 1_000);
    private static final Interval FAULT = new Interval(10.2, 15.5);

    private final ViolationLog violations = new ViolationLog();
    private final List<Second> seconds = new ArrayList<>(Collections.nCopies(200, NORMAL));
    private final AvailabilityChecker checker = new AvailabilityChecker(seconds, List.of(FAULT), violations);

    @Test
    void reportsOnlyAcknowledgmentsWithoutMajority() {
        Collections.fill(seconds.subList(11, 15), REFUSING);
        checker.checkMajorityLoss(FAULT);
        checker.checkRefusals();
        assertThat(violations.getViolations()).isEmpty();

        seconds.set(13, new Second(1_000, 1, 999));
        checker.checkMajorityLoss(FAULT);
        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P1);
    }

    @Test
    void reportsRefusalsAwayFromFaults() {
        seconds.set(150, REFUSING);
        checker.checkRefusals();

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P8);
    }

    @Test
    void excusesARecoveryOnlyUntilServiceResumes() {
        Collections.fill(seconds.subList(11, 25), REFUSING);
        checker.checkRefusals();
        assertThat(violations.getViolations()).isEmpty();

        seconds.set(26, REFUSING);
        checker.checkRefusals();
        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P8);
    }

    @Test
    void reportsARecoveryOfOverAMinute() {
        Collections.fill(seconds.subList(11, 77), REFUSING);
        checker.checkRefusals();

        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P8);
    }

    @Test
    void reportsUpgradeGapThatNoFaultExplains() {
        checker.checkUpgrade(new Interval(0, 190), (start, end) -> start < 12 && end > 12 ? 3_000 : 999);
        assertThat(violations.getViolations()).isEmpty();

        checker.checkUpgrade(new Interval(0, 190), (start, end) -> start < 180 && end > 180 ? 1_001 : 0);
        assertThat(violations.getViolations()).extracting(Violation::promise).containsExactly(Promise.P9);
    }
}
