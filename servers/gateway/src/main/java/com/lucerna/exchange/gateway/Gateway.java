package com.lucerna.exchange.gateway;

import static com.lucerna.exchange.config.ConfigChecks.checkRange;

import com.lucerna.exchange.config.AcceptedSecrets;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.gateway.cluster.ClusterDirectory;
import com.lucerna.exchange.gateway.cluster.WatermarkStore;
import com.lucerna.exchange.gateway.feed.FeedSource;
import com.lucerna.exchange.protocol.ApiKey;
import com.lucerna.exchange.protocol.Limits;
import com.lucerna.exchange.telemetry.Metrics;
import com.lucerna.exchange.transport.Network;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.EpochClock;
import org.agrona.concurrent.NanoClock;

/**
 * Assembles the shards of one gateway and holds what they share. It starts no thread and opens no file, so a simulator
 * runs the same shards as a server.
 */
public final class Gateway {
    private static final int OBSERVER_REQUESTS_PER_SECOND = 10_000;
    /** The web API's depth subscription in every market. */
    private static final long OBSERVER_DEPTH_LEVELS_PER_SECOND = 2_000L * Limits.MAX_MARKET_ID;

    private final int gatewayIndex;
    private final InetSocketAddress clientAddress;
    private final AcceptedSecrets masterSecrets;
    private final GatewaySettings settings;
    private final ClusterDirectory directory;
    private final WatermarkStore watermarkStore;
    private final EpochClock wallClock;
    private final Metrics metrics;
    private final AccountBudgets budgets = new AccountBudgets();
    private List<FeedSource> relays = List.of();
    private final CopyOnWriteArrayList<InetSocketAddress> archives = new CopyOnWriteArrayList<>();
    private ExchangeHistory history = ExchangeHistory.ORIGINAL;
    private Set<Integer> revokedKeyIds = Set.of();
    private ShardRoles roles = new ShardRoles(1);

    /**
     * Creates a gateway without shards.
     *
     * @param clientAddress where the gateway listens
     * @param masterSecrets the secret that API keys derive from, and during a rotation the previous one
     */
    public Gateway(
            int gatewayIndex,
            InetSocketAddress clientAddress,
            List<byte[]> masterSecrets,
            GatewaySettings settings,
            ClusterDirectory directory,
            WatermarkStore watermarkStore,
            EpochClock wallClock,
            Metrics metrics) {
        this.wallClock = wallClock;
        this.gatewayIndex = gatewayIndex;
        this.clientAddress = clientAddress;
        this.masterSecrets = new AcceptedSecrets(masterSecrets);
        this.settings = settings;
        this.directory = directory;
        this.watermarkStore = watermarkStore;
        this.metrics = metrics;
    }

    /** Sets the number of shards, before any is created. The default is 1. */
    public void setShardCount(int shardCount) {
        roles = new ShardRoles(shardCount);
    }

    EpochClock getWallClock() {
        return wallClock;
    }

    public ShardRoles getRoles() {
        return roles;
    }

    /** Names the gateways that relay the public feeds to this one, before any shard is created. */
    public void setRelays(List<FeedSource> relays) {
        this.relays = List.copyOf(relays);
    }

    /** Names the history of a restored exchange, before any shard is created. */
    public void setHistory(ExchangeHistory history) {
        this.history = history;
        revokedKeyIds = history.parseRevokedKeyIds();
    }

    /** Returns whether the key was revoked before the last restore, which the operators' state may have forgotten. */
    boolean isRevokedBeforeRestore(int keyId) {
        return revokedKeyIds.contains(keyId);
    }

    ExchangeHistory getHistory() {
        return history;
    }

    /** Adds archives that answer history reads. Shards identify them by their index, so the list only grows. Any thread may call it. */
    public void addArchives(List<InetSocketAddress> addresses) {
        archives.addAllAbsent(addresses);
    }

    List<InetSocketAddress> getArchives() {
        return archives;
    }

    List<FeedSource> getRelays() {
        return relays;
    }

    /**
     * Creates a shard, which listens at once and polls {@code network} in its duty cycle.
     *
     * @param random the source of login challenges, which must be unpredictable in production
     */
    public GatewayShard createShard(int shardIndex, Network network, NanoClock clock, RandomGenerator random) {
        checkRange("shardIndex", shardIndex, 0, Limits.MAX_SHARDS_PER_GATEWAY - 1);
        return new GatewayShard(this, shardIndex, network, clock, random);
    }

    int getIndex() {
        return gatewayIndex;
    }

    InetSocketAddress getClientAddress() {
        return clientAddress;
    }

    GatewaySettings getSettings() {
        return settings;
    }

    ClusterDirectory getDirectory() {
        return directory;
    }

    WatermarkStore getWatermarkStore() {
        return watermarkStore;
    }

    Metrics getMetrics() {
        return metrics;
    }

    public AcceptedSecrets getMasterSecrets() {
        return masterSecrets;
    }

    ApiKey deriveObserverKey() {
        return ApiKey.derive(masterSecrets.getSecretsSinceStart().getFirst(), Limits.OBSERVER_KEY_ID);
    }

    AccountBudgets getBudgets() {
        return budgets;
    }

    /** Applies the rate limit that an account had at the input {@code position}, if it has a budget here. */
    void setRateLimit(int accountId, int requestsPerSecond, long position) {
        AccountBudget budget = budgets.findBudget(accountId);
        if (budget == null) {
            return;
        }
        long rate = requestsPerSecond > 0 ? requestsPerSecond : settings.defaultRequestsPerSecond();
        budget.setRates(
                position,
                rate,
                rate * settings.cancelBudgetFactor(),
                Math.max(rate, settings.defaultRequestsPerSecond()));
    }

    /** Returns a budget that no account and no other connection shares. */
    static AccountBudget createObserverBudget(int slot, long nowNs) {
        AccountBudget budget = AccountBudget.createFull(nowNs);
        budget.setRates(
                /* position= */ 0,
                OBSERVER_REQUESTS_PER_SECOND,
                OBSERVER_REQUESTS_PER_SECOND,
                slot == Limits.BULK_OBSERVER_SLOT ? Integer.MAX_VALUE : OBSERVER_REQUESTS_PER_SECOND);
        budget.depthLevels().setLimit(OBSERVER_DEPTH_LEVELS_PER_SECOND);
        return budget;
    }
}
