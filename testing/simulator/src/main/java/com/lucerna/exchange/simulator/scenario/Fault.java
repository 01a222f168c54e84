package com.lucerna.exchange.simulator.scenario;

/** A kind of fault. {@link FaultInjector} applies it. */
public enum Fault {
    KILL(Target.OPERATOR),
    POWER_LOSS(Target.OPERATOR),
    /** The power fails in the middle of the next write. */
    TORN_WRITE(Target.OPERATOR),
    IO_ERROR(Target.OPERATOR),
    PAUSE(Target.OPERATOR),
    /** One agent gets no CPU time while the others go on. */
    STALL_THREAD(Target.OPERATOR),
    ISOLATE(Target.OPERATOR),
    /** The gateways still reach the operator. */
    ISOLATE_FROM_PEERS(Target.OPERATOR),
    /** One direction or both; the other operators still reach it. */
    ISOLATE_FROM_GATEWAYS(Target.OPERATOR),
    /** The process runs for a tenth of each period. */
    THROTTLE_CPU(Target.OPERATOR),
    CAP_LINK(Target.OPERATOR),
    BLOCK_INBOUND(Target.OPERATOR),
    BLOCK_OUTBOUND(Target.OPERATOR),
    /** One direction or both, between two operators. */
    BLOCK_ONE_PEER(Target.OPERATOR),
    RESET_CONNECTIONS(Target.OPERATOR),
    SLOW_DISK(Target.OPERATOR),
    FULL_DISK(Target.OPERATOR),
    CLOCK_FORWARD(Target.OPERATOR),
    CLOCK_BACKWARD(Target.OPERATOR),
    WIPE_DISK(Target.OPERATOR),
    ROLL_BACK_DISK(Target.OPERATOR),
    FLIP_DISK_BIT(Target.OPERATOR),
    DIVERGE_OUTPUT(Target.OPERATOR),
    DIVERGE_STATE(Target.OPERATOR),

    CLUSTER_POWER_LOSS(Target.CLUSTER),
    /** Splits the operators into two random sides. */
    CLUSTER_PARTITION(Target.CLUSTER),

    /** Every thread of every operator keeps waiting for a CPU. */
    CLUSTER_CPU_STARVATION(Target.CLUSTER),
    GATEWAY_KILL(Target.GATEWAY),
    GATEWAY_POWER_LOSS(Target.GATEWAY),
    GATEWAY_PAUSE(Target.GATEWAY),
    GATEWAY_DRAIN(Target.GATEWAY),
    /** Cuts a gateway off from one operator or from all. */
    GATEWAY_PARTITION(Target.GATEWAY),

    CLIENT_PARTITION(Target.OTHER),
    CLIENT_RECONNECT(Target.OTHER),
    /** One trader sends many batches at once, up to more than its rate limit. */
    REQUEST_BURST(Target.OTHER),
    REGISTRY_OUTAGE(Target.OTHER),
    REGISTRY_WIPE_DISK(Target.OTHER),
    REGISTRY_ROLL_BACK_DISK(Target.OTHER),
    REGISTRY_LOST_REPLIES(Target.OTHER);

    /** What a fault hits. */
    public enum Target {
        OPERATOR,
        CLUSTER,
        GATEWAY,
        OTHER
    }

    private final Target target;

    Fault(Target target) {
        this.target = target;
    }

    public Target getTarget() {
        return target;
    }

    /** Returns whether synced writes can vanish unnoticed; a flipped bit in the final write looks like a torn one. */
    boolean canRollBack() {
        return this == ROLL_BACK_DISK || this == FLIP_DISK_BIT;
    }

    /** Returns whether a trader can be left waiting for a gateway, or for a login that needs a majority. */
    boolean delaysClients() {
        return target == Target.GATEWAY || this == CLIENT_PARTITION || this == CLIENT_RECONNECT;
    }

    boolean losesData() {
        return canRollBack() || this == WIPE_DISK;
    }
}
