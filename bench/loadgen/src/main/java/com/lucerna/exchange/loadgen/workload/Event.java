package com.lucerna.exchange.loadgen.workload;

import java.util.List;

/** An action at a fixed time of the run. */
public record Event(double atSeconds, Action action) {
    static final List<String> KINDS = List.of(
            "sweep",
            "mass_cancel",
            "funding",
            "disconnect",
            "slow_readers",
            "late_subscribers",
            "power_loss",
            "pause",
            "isolate",
            "slow_disk",
            "kill",
            "stale_disk",
            "lose_disk",
            "start_candidate",
            "stop_candidate",
            "request_handoff",
            "old_cluster_checkpoint",
            "repeat_claims",
            "lose_site",
            "kill_gateway",
            "stall_disks");

    /** The kind of an event, with its keys. */
    public sealed interface Action {}

    /** An IOC order that is sized to fill {@code orderCount} resting orders. */
    public record Sweep(int market, boolean isBuy, int orderCount) implements Action {}

    /** A share of the makers, or of all connected accounts, cancel their orders in a range of markets. */
    public record MassCancel(double share, boolean isEveryone, Range markets, double spreadMs) implements Action {}

    /** Funding settles in all markets. */
    public record Funding(double rateBps) implements Action {}

    /** A share of the makers and of the traders lose their connection. */
    public record Disconnect(double share, boolean isSilent, Range reconnectMs) implements Action {}

    /** A share of the subscribers read slowly. */
    public record SlowReaders(double share, double readBytesPerSecond, double forSeconds) implements Action {}

    /** Further clients fetch a snapshot of a market and join its feed. */
    public record LateSubscribers(int count, int market) implements Action {}

    /** A fault of one or all operators. {@code diskMibPerSecond} and {@code ageSeconds} are 0 where unused. */
    public record Fault(FaultKind kind, Node node, double forSeconds, double diskMibPerSecond, double ageSeconds)
            implements Action {}

    /** A gateway gets SIGKILL, and restarts after {@code forSeconds}. */
    public record KillGateway(int gatewayIndex, double forSeconds) implements Action {}

    /** No server completes a disk write for {@code forSeconds}. */
    public record StallDisks(double forSeconds) implements Action {}

    /** A new cluster starts from the checkpoint {@code fromEpoch} or a later one. */
    public record StartCandidate(boolean isDivergent, long fromEpoch) implements Action {}

    /** The candidate cluster is removed. */
    public record StopCandidate() implements Action {}

    /** The administrator requests a handoff at the end of {@code epoch}. */
    public record RequestHandoff(long epoch, boolean isHandoffExpected) implements Action {}

    /** The old cluster's keys sign a checkpoint for {@code epoch}, which the registry must refuse. */
    public record OldClusterCheckpoint(long epoch) implements Action {}

    /** A share of the paid withdrawals is claimed again. */
    public record RepeatClaims(double share) implements Action {}

    /** The faults of an operator. */
    public enum FaultKind {
        POWER_LOSS,
        PAUSE,
        ISOLATE,
        SLOW_DISK,
        KILL,
        STALE_DISK,
        LOSE_DISK,
        /** A power loss of every server in the operator's site. */
        LOSE_SITE
    }

    /** The operators that a fault applies to. */
    public enum Node {
        LEADER,
        FOLLOWER,
        ALL,
        CANDIDATE_FOLLOWER
    }

    static Action parseAction(String kind, TableReader table, int marketCount) {
        return switch (kind) {
            case "sweep" ->
                new Sweep(table.readInt("market", 1, marketCount), table.readSide("side"), table.readCount("orders"));
            case "mass_cancel" ->
                new MassCancel(
                        table.readShare("share"),
                        table.readKeyword("account_group", "makers", "everyone").equals("everyone"),
                        table.hasKey("markets")
                                ? table.readMarketRange("markets", marketCount)
                                : new Range(1, marketCount),
                        table.readOptionalNumber("spread_ms", 0));
            case "funding" -> new Funding(table.readNumber("rate_bps", -500, 500));
            case "disconnect" ->
                new Disconnect(
                        table.readShare("share"),
                        table.readKeyword("mode", "reset", "silent").equals("silent"),
                        table.readRange("reconnect_ms"));
            case "slow_readers" ->
                new SlowReaders(
                        table.readShare("share"),
                        table.readNumber("read_bytes_per_s"),
                        table.readOptionalNumber("for_s", TableReader.MAX_NUMBER));
            case "late_subscribers" ->
                new LateSubscribers(table.readCount("count"), table.readInt("market", 1, marketCount));
            case "kill_gateway" -> new KillGateway(table.readInt("gateway", 0, 10_000), table.readNumber("for_s"));
            case "stall_disks" -> new StallDisks(table.readPositiveNumber("for_s"));
            case "start_candidate" ->
                new StartCandidate(
                        table.readKeyword("build", "compatible", "divergent").equals("divergent"),
                        table.readInt("from_epoch", 0, Integer.MAX_VALUE));
            case "stop_candidate" -> new StopCandidate();
            case "request_handoff" ->
                new RequestHandoff(
                        table.readInt("epoch", 1, Integer.MAX_VALUE),
                        table.readKeyword("expect", "handoff", "no_handoff").equals("handoff"));
            case "old_cluster_checkpoint" -> new OldClusterCheckpoint(table.readInt("epoch", 1, Integer.MAX_VALUE));
            case "repeat_claims" -> new RepeatClaims(table.readShare("share"));
            default -> parseFault(table.readEnum("kind", FaultKind.class), table);
        };
    }

    private static Fault parseFault(FaultKind kind, TableReader table) {
        return new Fault(
                kind,
                table.readEnum("node", Node.class),
                table.readOptionalNumber("for_s", 0),
                kind == FaultKind.SLOW_DISK ? table.readPositiveNumber("disk_mib_s") : 0,
                kind == FaultKind.STALE_DISK ? table.readNumber("age_s") : 0);
    }
}
