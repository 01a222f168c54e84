package com.lucerna.exchange.operator.sequencer;

import com.lucerna.exchange.engine.RulesVersion;
import com.lucerna.exchange.operator.leadership.GatewayReachability;
import com.lucerna.exchange.protocol.ExclusionRecord;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.protocol.sbe.OutputsEncoder;
import com.lucerna.exchange.replication.link.DataFrameBuilder;
import com.lucerna.exchange.transport.Link;
import org.jspecify.annotations.Nullable;

/** One configured gateway shard, as the order port sees it. */
final class Shard {
    final int id;
    final DataFrameBuilder<OutputsEncoder> outputs = new DataFrameBuilder<>(new OutputsEncoder());
    final ShardLease lease;

    @Nullable
    Link link;

    /** Carries only the status and its probes. It outlives a reconnect of {@link #link}. */
    @Nullable
    Link controlLink;

    long lastControlStatusNs;

    GatewayReachability.@Nullable Connection reach;

    /** Set by each frame, and cleared by the periodic check for silence. */
    boolean isHeard;

    /** From its last probe reply. Such a shard is heard, but may be unable to answer any client. */
    boolean isDiskUnproven;

    /** Such a shard is no witness, and gets no outputs. */
    boolean isExcluded;

    /** From its last {@code ShardHello}. */
    int schemaVersion;

    /** From its last witness reply on the present or, while there is none, the last link. */
    ExclusionRecord exclusionRecord = ExclusionRecord.NONE;

    Shard(int id, long leaseDurationMs) {
        this.id = id;
        lease = new ShardLease(leaseDurationMs);
    }

    /** A shard that receives nothing, or cannot sync its disk, still sends frames but answers no client. */
    boolean isServing(long nowNs) {
        return isHeard && !isExcluded && !isDiskUnproven && (reach == null || reach.isReceiving(nowNs));
    }

    /** Release 2dc7f208 names no schema version, and relays its own rules and all earlier ones. */
    boolean canRelayRules(int rulesVersion) {
        return rulesVersion <= RulesVersion.V6 || schemaVersion >= RulesVersion.getMessageVersion(rulesVersion);
    }

    int getGatewayIndex() {
        return id / Limits.MAX_SHARDS_PER_GATEWAY;
    }

    void closeControlLink() {
        if (controlLink != null) {
            controlLink.close();
            controlLink = null;
        }
    }

    void closeLink() {
        if (link != null) {
            link.close();
            link = null;
        }
        if (reach != null) {
            reach.close();
            reach = null;
        }
    }
}
