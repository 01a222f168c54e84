package com.lucerna.exchange.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lucerna.exchange.checker.Balances;
import com.lucerna.exchange.checker.HistoryChecker;
import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.StreamChecker;
import com.lucerna.exchange.client.Refusal;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.Workloads;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.plan.RunPlan;
import com.lucerna.exchange.loadgen.result.LoadRecorder;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.run.ResultFiles;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.loadgen.workload.ExternalFault;
import com.lucerna.exchange.loadgen.workload.WorkloadSource;
import com.lucerna.exchange.protocol.sbe.ResultCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

final class ReportTest {
    private static final long MILLISECOND_NS = 1_000_000;
    /** No test reads the deployment. */
    private static final Deployment DEPLOYMENT = null;

    @TempDir
    private Path directory;

    @Test
    void mergesWorkersAndFindsOutageThatSpansPhases() {
        WorkloadSource source = Workloads.loadSmoke(
                1,
                "phase.calm.pass={gap_ms=50}",
                "phase.crash.pass={p99_ms=10, worst_second_p99_ms=350, resume_s=1}",
                "coverage={}");
        for (int workerIndex = 0; workerIndex < 2; workerIndex++) {
            RunContext context = createContext(source, 2);
            var recorder = new LoadRecorder(context.getWorkload());
            for (long timeMs = workerIndex; timeMs < 11_000; timeMs += 2) {
                // Nothing is answered from 3.9 s until 4.4 s.
                recordMessage(
                        recorder,
                        context,
                        timeMs * MILLISECOND_NS,
                        (timeMs >= 3_900 && timeMs < 4_400 ? 4_400 - timeMs : 1) * MILLISECOND_NS);
            }
            writeResult(context, source, workerIndex, recorder);
        }
        RunContext controller = createContext(source, 2);
        controller.observations().addInterval(Metric.FAULT, 3.9, 4.0, 0);
        writeResult(controller, source, ProcessResult.CONTROLLER_INDEX, null);

        JsonNode report = mergeResults(source);
        JsonNode crash = report.get("phases").get(1);
        assertThat(report.get("offered_per_s").asDouble()).isEqualTo(1_000);
        assertThat(report.get("ack_p50_ms").asDouble()).isCloseTo(1, withinPercentage(1));
        assertThat(report.get("ack_max_ms").asDouble()).isCloseTo(500, withinPercentage(1));
        assertThat(report.get("max_ack_gap_ms").asDouble()).isCloseTo(500, within(0.2));
        assertThat(crash.get("max_ack_gap_ms").asDouble()).isCloseTo(400, within(0.2));
        // The 70 slowest of 7,000 messages waited 331 to 400 ms.
        assertThat(crash.get("ack_p99_ms").asDouble()).isCloseTo(330, withinPercentage(1));
        assertThat(crash.get("worst_second_p99_ms").asDouble()).isCloseTo(390, withinPercentage(1));
        assertThat(crash.get("resume_s").asDouble()).isCloseTo(0.3, within(1e-6));
        assertThat(report.get("missed_bounds")
                        .valueStream()
                        .map(bound -> bound.asString().split("=", -1)[0]))
                .containsExactly("calm.gap_ms", "crash.p99_ms", "crash.worst_second_p99_ms");
        assertThat(report.get("violations")).isEmpty();
    }

    @Test
    void reportsLoginsAndTheAcceptedShareOfAnOverload() {
        WorkloadSource source = Workloads.loadSmoke(1);
        RunContext context = createContext(source, 1);
        var recorder = new LoadRecorder(context.getWorkload());
        for (int second = 0; second < 11; second++) {
            int phaseIndex = context.getWorkload().findPhaseIndex(second);
            long timeNs = second * 1_000L * MILLISECOND_NS;
            recorder.recordOffered(phaseIndex, timeNs, second < 4 ? 10 : 300);
            for (int count = second < 4 ? 10 : second == 10 ? 60 : 100; count > 0; count--) {
                recorder.recordAcknowledgment(phaseIndex, timeNs, ResultCode.OK);
            }
        }
        for (int second = -5; second < 15; second++) {
            recorder.recordLogin(second);
        }
        writeResult(context, source, 0, recorder);

        JsonNode phases = mergeResults(source).get("phases");
        assertThat(phases.findValues("worst_second_accepted_share"))
                .extracting(JsonNode::asDouble)
                .containsExactly(1.0, 0.6);
        assertThat(phases.findValues("logins_per_s"))
                .extracting(JsonNode::asDouble)
                .containsExactly(1.0, 1.0);
    }

    @Test
    void reportsUnansweredAsInfiniteAndMissingWorkerAsUnchecked() {
        WorkloadSource source = Workloads.loadSmoke(1);
        RunContext context = createContext(source, 2);
        var recorder = new LoadRecorder(context.getWorkload());
        recorder.recordLatency(1, 5_000 * MILLISECOND_NS, Long.MAX_VALUE, false, true);
        context.getViolations().report(Promise.P10, "no answer");
        writeResult(context, source, 0, recorder);

        JsonNode report = mergeResults(source);
        assertThat(report.get("ack_p99_ms").asDouble()).isInfinite();
        assertThat(report.get("violations").get(0).get("id").asString()).isEqualTo("P10");
        assertThat(report.get("unchecked").get(0).asString()).contains("processCount=2");
        assertThatThrownBy(() -> mergeResults(Workloads.loadSmoke(2)))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining("another workload");
    }

    @Test
    void fitsLongRunOfBusyWorkerInSizeLimit() throws IOException {
        WorkloadSource source = Workloads.loadSmoke(
                1, "phase.crash.duration_s=900", "population.markets=120", "market_class.0.markets=[1, 120]");
        RunContext context = createContext(source, 1);
        var recorder = new LoadRecorder(context.getWorkload());
        var random = new SplittableRandom(1);
        for (long timeNs = 0; timeNs < 904_000 * MILLISECOND_NS; timeNs += random.nextLong(MILLISECOND_NS)) {
            recordMessage(recorder, context, timeNs, (long) (1e7 * Math.exp(random.nextGaussian() / 2)));
        }
        for (int index = 0; index < 2_000; index++) {
            context.evidence()
                    .addSegment(new StreamChecker.Segment(
                            index % 120, 4_096L * index + 1, 4_096L * (index + 1), random.nextLong()));
        }

        assertThat(Files.size(writeResult(context, source, 0, recorder))).isLessThanOrEqualTo(48_000);
        // The lognormal's p99 is 10 ms x exp(2.326 / 2).
        assertThat(mergeResults(source).get("ack_p99_ms").asDouble()).isCloseTo(32, withinPercentage(2));
    }

    /** The run starts at Unix time 0. It has a refusal in second 2, and an upgrade with a gap from 4 s to 6 s. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                          | P8 P9
            fault = [{start_time = 9, end_time = 10}]                   | P8 P9
            fault = [{start_time = 4, end_time = 5}]                    | P8 P9
            fault = [{start_time = 2, end_time = 9}]                    | P8 P9
            fault = [{start_time = 3, end_time = 6, majority = "down"}] | ''
            fault = [{start_time = 3, end_time = 9, majority = "down"}] | P1
            """)
    void checksAvailabilityAgainstFaultFile(String faultText, String expectedPromises) throws IOException {
        WorkloadSource source = Workloads.loadSmoke(1);
        RunContext context = createContext(source, 1);
        var recorder = new LoadRecorder(context.getWorkload());
        for (long timeMs = 0; timeMs < 11_000; timeMs++) {
            long latencyMs = timeMs >= 4_000 && timeMs < 6_000 ? 6_000 - timeMs : 0;
            recordMessage(recorder, context, timeMs * MILLISECOND_NS, latencyMs * MILLISECOND_NS);
        }
        recorder.recordRefusal(0, 2_500 * MILLISECOND_NS, Refusal.NO_MAJORITY, false);
        writeResult(context, source, 0, recorder);
        RunContext controller = createContext(source, 1);
        controller.observations().addInterval(Metric.UPGRADE, 3, 8, 2);
        writeResult(controller, source, ProcessResult.CONTROLLER_INDEX, null);

        JsonNode report = mergeResults(source, readFaults(faultText, 0));
        assertThat(report.get("violations").findValuesAsString("id"))
                .asString()
                .isEqualTo("[" + expectedPromises.replace(" ", ", ") + "]");
        assertThat(report.get("unchecked").toString()).doesNotContain("P9");
        assertThat(mergeResults(source).get("unchecked").toString()).contains("P1, P8 and P9");
    }

    @Test
    void excusesNoRefusalOverAMinuteAfterAFaultWhileAMajorityHasNotRejoined() throws IOException {
        WorkloadSource source = Workloads.loadSmoke(1, "phase.crash.duration_s=100");
        RunContext context = createContext(source, 1);
        var recorder = new LoadRecorder(context.getWorkload());
        for (long timeMs = 2_500; timeMs < 90_000; timeMs += 1_000) {
            recorder.recordRefusal(0, timeMs * MILLISECOND_NS, Refusal.NO_MAJORITY, false);
        }
        writeResult(context, source, 0, recorder);
        RunContext controller = createContext(source, 1);
        controller.observations().addInterval(Metric.FAULTS_CONTROLLED, 0, 0, 1);
        controller.observations().addInterval(Metric.FAULT, 2, 5, 0);
        controller.observations().addInterval(Metric.OUTAGE, 2, 95, 0);
        writeResult(controller, source, ProcessResult.CONTROLLER_INDEX, null);

        assertThat(mergeResults(source).get("violations").toString())
                .contains("P8", "second=65")
                .doesNotContain("second=64");
    }

    @Test
    void convertsFaultTimesToRunSeconds() throws IOException {
        assertThat(readFaults("[[fault]]\nstart_time = 1800000002.5\nend_time = 1800000004", 1_800_000_000_000L))
                .containsExactly(new ExternalFault(2.5, 4, false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            fault = [{start_time = 3, end_time = 4}]                          | end_time
            fault = [{start_time = 1004, end_time = 1003}]                    | end_time
            fault = [{start_time = 1003000, end_time = 1004000}]              | start_time
            fault = [{start_time = 1003}]                                     | end_time
            fault = [{start_time = 1003, end_time = 1004, majorty = "down"}]  | majorty
            faults = []                                                       | faults
            """)
    void rejectsInvalidFaultFile(String faultText, String expectedKey) {
        assertThatThrownBy(() -> readFaults(faultText, 1_000_000))
                .isInstanceOf(UserInputException.class)
                .hasMessageContaining(expectedKey);
    }

    @ParameterizedTest
    @CsvSource({"100, 0", "101, 1"})
    void checksConservationWithAccountsOfLostWorker(long equity, int expectedViolationCount) {
        WorkloadSource source = Workloads.loadSmoke(1);
        RunContext context = createContext(source, 2);
        writeResult(context, source, ProcessResult.CONTROLLER_INDEX, null);
        var history = new HistoryChecker(1, context.getViolations());
        // Order 2 was acknowledged to the lost worker.
        history.createSessionChecker(1).checkAcceptedOrder(1, 1);
        history.createSessionChecker(2).checkAcceptedOrder(1, 3);
        history.addEvidence(context.evidence());
        writeResult(context, source, 0, new LoadRecorder(context.getWorkload()));
        assertThat(mergeResults(source).get("unchecked").toString()).contains("P11");
        RunContext replacement = createContext(source, 2);
        var balances = new Balances.Accumulator();
        balances.addAccount(equity, 100, 0);
        replacement.evidence().addBalances(balances.getBalances());
        writeResult(replacement, source, 1, null);

        JsonNode report = mergeResults(source, List.of());
        assertThat(report.get("lost_workers").toString()).isEqualTo("[1]");
        assertThat(report.get("unchecked")).singleElement().asString().contains("P2 over all clients");
        assertThat(report.get("violations").findValuesAsString("id"))
                .isEqualTo(Collections.nCopies(expectedViolationCount, "P11"));
    }

    private List<ExternalFault> readFaults(String text, long startTimeMs) throws IOException {
        return ExternalFault.readFile(Files.writeString(directory.resolve("faults.toml"), text), startTimeMs, 11);
    }

    private static RunContext createContext(WorkloadSource source, int workerCount) {
        return RunContext.createContext(
                new RunPlan(source.parseWorkload(), IdOffsets.GENESIS, workerCount), DEPLOYMENT);
    }

    private static void recordMessage(LoadRecorder recorder, RunContext context, long scheduledNs, long latencyNs) {
        int phaseIndex = context.getWorkload().findPhaseIndex(scheduledNs / 1e9);
        recorder.recordOffered(phaseIndex, scheduledNs, 1);
        recorder.recordAcknowledgment(phaseIndex, scheduledNs + latencyNs, ResultCode.OK);
        recorder.recordLatency(phaseIndex, scheduledNs, latencyNs, false, true);
    }

    private Path writeResult(RunContext context, WorkloadSource source, int workerIndex, LoadRecorder recorder) {
        Path file = directory.resolve(workerIndex + ProcessResult.FILE_SUFFIX);
        ResultFiles.writeFile(
                file,
                ResultFiles.createResult(context, source, workerIndex, recorder, 48_000)
                        .encodeFile());
        return file;
    }

    private JsonNode mergeResults(WorkloadSource source) {
        return mergeResults(source, null);
    }

    private JsonNode mergeResults(WorkloadSource source, List<ExternalFault> faults) {
        return JsonMapper.shared()
                .readTree(
                        new Report(source.parseWorkload(), ResultFiles.readResults(List.of(directory), source), faults)
                                .formatJson());
    }
}
