package com.lucerna.exchange.operator.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.operator.sequencer.RecoveryModel.Disk;
import com.lucerna.exchange.operator.sequencer.RecoveryModel.Evidence;
import com.lucerna.exchange.operator.sequencer.RecoveryModel.Loss;
import com.lucerna.exchange.operator.sequencer.RecoveryModel.Rule;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the limit of P12 in docs/guarantees.md. The property {@code maxLogLength} widens the search. */
class RecoveryModelTest {
    private static final int MAX_LOG_LENGTH = Integer.getInteger("maxLogLength", 3);

    private static boolean isReleaserRolledBack(Loss loss) {
        return (loss.rollbackMask() & 1) != 0;
    }

    /** Gateway 0 is missing, another gateway has an old disk, and no answering log has the readmission. */
    private static boolean isReadmissionForgotten(Loss loss) {
        return !loss.evidence().disks().getFirst().isComplete()
                && loss.rollbackMask() > 1
                && loss.evidence().log().length() < loss.lastReadmissionIndex();
    }

    /** The search gives an old disk any record. But a record that excludes is followed by another entry before a readmission. */
    private static boolean hasPossibleRecords(Evidence evidence) {
        return evidence.disks().stream()
                .map(Disk::notice)
                .noneMatch(notice -> notice.excludes()
                        && notice.index() < evidence.log().length()
                        && !evidence.log().isExcludedAt(notice.index() + 1));
    }

    private static List<Loss> listLossesBeyondLimit(RecoveryModel model) {
        return model.losses.stream()
                .filter(loss -> !isReleaserRolledBack(loss) && !isReadmissionForgotten(loss))
                .limit(3)
                .toList();
    }

    @Test
    void everyLossIsWithinTheStatedLimitAndLeavesNoTrace() {
        var model = new RecoveryModel(MAX_LOG_LENGTH, EnumSet.allOf(Rule.class));

        assertThat(listLossesBeyondLimit(model)).isEmpty();
        assertThat(model.losses.stream().anyMatch(RecoveryModelTest::isReleaserRolledBack))
                .isTrue();
        assertThat(model.losses.stream().anyMatch(RecoveryModelTest::isReadmissionForgotten))
                .isTrue();
        // Further old disks beside that of gateway 0 can reveal themselves, which says nothing about gateway 0.
        assertThat(model.losses.stream()
                        .filter(loss -> loss.rollbackMask() == 1 || !isReleaserRolledBack(loss))
                        .filter(loss -> hasPossibleRecords(loss.evidence()))
                        .filter(loss -> !model.evidenceWithoutRollback.contains(loss.evidence()))
                        .limit(3))
                .as("losses that a recovery could tell from every history without a rollback")
                .isEmpty();
        assertThat(model.evidenceWithoutRollback.stream()
                        .filter(RecoveryModel::isExclusionRecorded)
                        .filter(model::isReadmissionLogged)
                        .limit(3))
                .as("recoveries that a log delays although no disk is old")
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void limitDependsOnEachRule(Rule omittedRule) {
        assertThat(listLossesBeyondLimit(new RecoveryModel(3, EnumSet.complementOf(EnumSet.of(omittedRule)))))
                .isNotEmpty();
    }
}
