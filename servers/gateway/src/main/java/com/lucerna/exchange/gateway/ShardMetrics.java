package com.lucerna.exchange.gateway;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.protocol.sbe.CloseReason;
import com.lucerna.exchange.protocol.sbe.RefusalReason;
import com.lucerna.exchange.telemetry.Counter;
import com.lucerna.exchange.telemetry.Gauge;
import com.lucerna.exchange.telemetry.Histogram;
import com.lucerna.exchange.telemetry.Metrics;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The instruments of one shard. */
final class ShardMetrics {
    final Counter forwardedRequests;
    final Counter results;
    final Counter unknownOutcomes;
    final Counter reads;
    final Counter refusedReads;
    final Counter logins;
    final Counter failedLogins;
    final Counter events;
    final Counter streamGaps;
    final Counter clientFlushes;
    final Counter resends;
    final Counter leaderChanges;
    final Histogram resultLatencyNs;
    final Histogram dutyCycleNs;
    final Counter heldFrames;
    final Gauge connections;
    final Gauge sessions;
    final Gauge inputQueueBytes;
    final Gauge oldestInputAgeMs;
    final Gauge clientQueueBytes;
    final Gauge isCreditLimited;
    final Gauge hasLeader;
    final Gauge generation;
    final Gauge term;
    final Gauge releasedPosition;
    private final Map<RefusalReason, Counter> refusedRequests = new EnumMap<>(RefusalReason.class);
    private final Map<CloseReason, Counter> closedConnections = new EnumMap<>(CloseReason.class);
    private final Metrics metrics;

    ShardMetrics(Metrics metrics) {
        this.metrics = metrics;
        forwardedRequests = metrics.createCounter("gateway_forwarded_requests", "Requests admitted for the log");
        results = metrics.createCounter("gateway_results", "Acknowledgments sent to clients");
        unknownOutcomes = metrics.createCounter("gateway_unknown_outcomes", "Requests reported as unknown");
        reads = metrics.createCounter("gateway_reads", "Reads answered");
        refusedReads = metrics.createCounter("gateway_refused_reads", "Reads refused");
        logins = metrics.createCounter("gateway_logins", "Logins accepted");
        failedLogins = metrics.createCounter("gateway_failed_logins", "Logins not accepted");
        events = metrics.createCounter("gateway_events", "Stream events and depth snapshots sent to clients");
        streamGaps = metrics.createCounter("gateway_stream_gaps", "Gap notices sent to clients");
        clientFlushes = metrics.createCounter("gateway_client_flushes", "Flushes of client connections");
        resends = metrics.createCounter("gateway_resends", "Times that all unanswered inputs were sent again");
        leaderChanges = metrics.createCounter("gateway_leader_changes", "Changes of the leader, its term or its link");
        resultLatencyNs = metrics.createHistogram(
                "gateway_result_latency_ns", "Time from the receipt of a frame of requests to its last result");
        dutyCycleNs = metrics.createHistogram("gateway_duty_cycle_ns", "Duration of duty cycles that did work");
        heldFrames = metrics.createCounter(
                "gateway_held_frames", "Frames from operators that waited for the watermark's sync");
        connections = metrics.createGauge("gateway_connections", "Open client connections");
        sessions = metrics.createGauge("gateway_sessions", "Logged-in client connections");
        inputQueueBytes = metrics.createGauge("gateway_input_queue_bytes", "Memory held by unanswered inputs");
        oldestInputAgeMs = metrics.createGauge("gateway_oldest_input_age_ms", "Age of the oldest unanswered input");
        clientQueueBytes = metrics.createGauge("gateway_client_queue_bytes", "Output that clients have not read");
        isCreditLimited =
                metrics.createGauge("gateway_is_overloaded", "1 while new orders and logins are limited by credit");
        hasLeader = metrics.createGauge("gateway_has_leader", "1 while a leader responds");
        generation = metrics.createGauge("gateway_generation", "Cluster generation of the latest leader");
        term = metrics.createGauge("gateway_term", "Term of the latest leader");
        releasedPosition = metrics.createGauge("gateway_released_position", "Highest input position released");
        for (RefusalReason reason : List.of(
                RefusalReason.NO_MAJORITY,
                RefusalReason.OVERLOADED,
                RefusalReason.RATE_LIMITED,
                RefusalReason.DISK_FULL)) {
            refusedRequests.put(reason, createReasonCounter("gateway_refused_requests", "Requests refused", reason));
        }
    }

    void countRefusals(RefusalReason reason, int requestCount) {
        requireNonNull(refusedRequests.get(reason)).add(requestCount);
    }

    void countClose(CloseReason reason) {
        closedConnections
                .computeIfAbsent(
                        reason,
                        _ -> createReasonCounter(
                                "gateway_closed_connections", "Connections that the gateway closed", reason))
                .increment();
    }

    private Counter createReasonCounter(String name, String help, Enum<?> reason) {
        return metrics.withLabel("reason", reason.name().toLowerCase(Locale.ROOT))
                .createCounter(name, help);
    }
}
