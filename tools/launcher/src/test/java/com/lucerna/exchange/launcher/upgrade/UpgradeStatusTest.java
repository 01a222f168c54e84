package com.lucerna.exchange.launcher.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.launcher.upgrade.UpgradeStatus.Stage;
import com.lucerna.exchange.operator.OperatorReport;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The status of generation 3, which follows generation 1, from the reports of both leaders. */
class UpgradeStatusTest {
    private static final long TIME_MS = 100_000;
    private static final String NO_HANDOFF = "\"phase\": \"NONE\"";

    @Test
    void isReadyWithReportsThatLackTheLaterFields() {
        assertThat(getStatus(NO_HANDOFF, TIME_MS, NO_HANDOFF).stage()).isEqualTo(Stage.READY);
    }

    @Test
    void takesTheLagFromBothLogTimes() {
        UpgradeStatus status = getStatus(NO_HANDOFF, TIME_MS - 21_000, NO_HANDOFF);
        assertThat(status.stage()).isEqualTo(Stage.CATCHING_UP);
        assertThat(status.lagMs()).isEqualTo(21_000);
    }

    @Test
    void isSupersededOnceAnotherClusterHasTakenOver() {
        String committed = "\"phase\": \"COMMITTED\", \"generation\": 2";
        assertThat(getStatus(committed, TIME_MS, NO_HANDOFF).stage()).isEqualTo(Stage.SUPERSEDED);
        assertThat(getStatus(NO_HANDOFF, TIME_MS, committed).stage()).isEqualTo(Stage.SUPERSEDED);
    }

    @Test
    void namesTheDefectsOfTheNewCluster() {
        UpgradeStatus status = getStatus(NO_HANDOFF, TIME_MS, NO_HANDOFF + ", \"readinessDefects\": [\"No space.\"]");
        assertThat(status.describe()).contains("DEGRADED", "No space.");
        assertThat(getStatus(NO_HANDOFF, TIME_MS, NO_HANDOFF + ", \"hasDiverged\": true")
                        .stage())
                .isEqualTo(Stage.DIVERGED);
    }

    @Test
    void isLoadingWhileRunningFollowersHaveNoStateYet() {
        OperatorReport leader = createLeaderReport(
                TIME_MS,
                NO_HANDOFF
                        + ", \"readinessDefects\": [\"Operator id=1 has no state.\", \"Operator id=2 has no state.\"]");
        OperatorReport follower = OperatorReport.fromJson("""
                {"log": {}, "execution": {}, "snapshots": {}, "alarms": [], "handoff": {}}
                """);

        assertThat(UpgradeStatus.fromReports(createStandby(), List.of(), List.of(leader, follower))
                        .stage())
                .isEqualTo(Stage.LOADING);
        assertThat(UpgradeStatus.fromReports(createStandby(), List.of(), List.of(leader))
                        .stage())
                .isEqualTo(Stage.DEGRADED);
    }

    @Test
    void awaitsGatewaysThatObjectToTheOldLeader() {
        assertThat(getStatus(NO_HANDOFF + ", \"unusableGenerations\": [3]", TIME_MS, NO_HANDOFF)
                        .stage())
                .isEqualTo(Stage.AWAITING_GATEWAYS);
    }

    @Test
    void doesNotReturnToLoadingWhenNoOperatorAnswers() {
        assertThat(UpgradeStatus.fromReports(createStandby(), List.of(), List.of())
                        .stage())
                .as("the stage without any report")
                .isNotEqualTo(Stage.LOADING);
    }

    @Test
    void printsNoEpochWithoutALeaderOfTheOldCluster() {
        var status = new UpgradeStatus(1, 2, UpgradeStatus.Stage.COMPLETE, 0, 0, 9, 0, 0, 0, 0, "");

        assertThat(status.describe()).isEqualTo("generation 1 -> 2: COMPLETE epoch=unknown handoffEpoch=9");
    }

    @Test
    void isCompleteOnceTheOldClusterIsRetired() {
        String committed = "\"phase\": \"COMMITTED\", \"generation\": 3";
        UpgradeStatus status =
                UpgradeStatus.fromReports(createStandby(), List.of(), List.of(createLeaderReport(TIME_MS, committed)));

        assertThat(status.stage()).isEqualTo(Stage.HANDED_OFF);
        assertThat(status.withRetiredSource().stage()).isEqualTo(Stage.COMPLETE);
    }

    @Test
    void namesTheReasonOfAnAbortWhileTheOldClusterHasNoLeader() {
        String aborted = "\"phase\": \"ABORTED\", \"generation\": 3, \"abortReason\": \"%s\"";
        OperatorReport formerLeader = OperatorReport.fromJson("""
                {"log": {"recovery": "RECOVERED", "leaderId": -1}, "execution": {}, "snapshots": {}, "alarms": [], "handoff": {%s}}
                """.formatted(aborted.formatted("it was late")));

        UpgradeStatus status = UpgradeStatus.fromReports(
                createStandby(), List.of(formerLeader), List.of(createLeaderReport(TIME_MS, aborted.formatted(""))));

        assertThat(status.detail()).endsWith("ABORTED: it was late");
        assertThat(status.isAbortedForLag()).isFalse();
    }

    @Test
    void recognizesTheLagReasonOfAReleasedCluster() {
        String aborted = "\"phase\": \"ABORTED\", \"generation\": 3, \"abortReason\": \"%s\"";
        String reason = "the new cluster's lagMs=215 had not stayed under 250";

        assertThat(getStatus(aborted.formatted(reason), TIME_MS, aborted.formatted(""))
                        .isAbortedForLag())
                .isTrue();
    }

    private static ClusterConfig createStandby() {
        var operator = new ClusterConfig.OperatorConfig("localhost", 1, 2, 3, 4, 5, "00".repeat(32));
        return new ClusterConfig(1, 3, 1, RulesVersion.CURRENT, 100, Collections.nCopies(3, operator));
    }

    private static UpgradeStatus getStatus(String blueHandoffFields, long greenTimeMs, String greenHandoffFields) {
        return UpgradeStatus.fromReports(
                createStandby(),
                List.of(createLeaderReport(TIME_MS, blueHandoffFields)),
                List.of(createLeaderReport(greenTimeMs, greenHandoffFields)));
    }

    private static OperatorReport createLeaderReport(long timeMs, String handoffFields) {
        return OperatorReport.fromJson("""
                {"log": {"recovery": "RECOVERED"}, "execution": {"isLoaded": true, "timeMs": %d}, "snapshots": {},
                 "handoff": {"hasReproducedDigest": true, %s}, "alarms": []}
                """.formatted(timeMs, handoffFields));
    }
}
