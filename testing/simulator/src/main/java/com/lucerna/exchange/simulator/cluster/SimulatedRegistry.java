package com.lucerna.exchange.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checkpoint.Digest;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.registry.RegistryGenesis;
import com.lucerna.exchange.registry.SqliteRegistry;
import com.lucerna.exchange.registry.journal.MemoryJournal;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.simulator.check.Verdict;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The production registry on an in-memory journal, and the servers' unreliable access to it. */
public final class SimulatedRegistry implements AutoCloseable {
    private static final Set<RefusalCode> CONFLICT_CODES =
            EnumSet.of(RefusalCode.CONFLICTING_CHECKPOINT, RefusalCode.INCONSISTENT_CHECKPOINT);

    private final RegistryGenesis genesis;
    private final MemoryJournal journal;
    private final Verdict verdict;
    private final RandomGenerator random;
    private SqliteRegistry registry;
    private int outageCount;
    private int lossyPeriodCount;

    public SimulatedRegistry(
            ExchangeIdentity identity, ClusterConfig initialCluster, Verdict verdict, RandomGenerator random) {
        this.verdict = verdict;
        this.random = random;
        genesis = new RegistryGenesis(
                identity.getConfig().exchangeId(),
                identity.getAdministratorKey().getVerifyingKey(),
                DeploymentIdentities.describeCluster(initialCluster),
                new Digest(identity.getMasterSecret()),
                true);
        journal = new MemoryJournal(genesis.exchangeId());
        registry = startRegistry();
    }

    private SqliteRegistry startRegistry() {
        var started = new SqliteRegistry(journal, genesis);
        started.catchUp();
        return started;
    }

    /** Returns access that never fails, for the checks and the administrator. */
    public Registry getReliableAccess() {
        return createProxy((_, method, arguments) -> {
            try {
                return method.invoke(registry, arguments);
            } catch (InvocationTargetException exception) {
                throw requireNonNull(exception.getCause());
            }
        });
    }

    Registry createServerAccess(BooleanSupplier isLinkCut) {
        return createProxy((_, method, arguments) -> {
            if (isLinkCut.getAsBoolean()) {
                throw new RegistryUnavailableException("the link to the registry is cut");
            }
            return invokeCall(method, arguments);
        });
    }

    private static Registry createProxy(InvocationHandler handler) {
        return (Registry)
                Proxy.newProxyInstance(Registry.class.getClassLoader(), new Class<?>[] {Registry.class}, handler);
    }

    private @Nullable Object invokeCall(Method method, Object @Nullable [] arguments) throws Throwable {
        if (outageCount > 0) {
            throw new RegistryUnavailableException("the registry is down");
        }
        try {
            Object result = method.invoke(registry, arguments);
            if (lossyPeriodCount > 0 && random.nextBoolean()) {
                throw new RegistryUnavailableException("the reply was lost");
            }
            return result;
        } catch (InvocationTargetException exception) {
            if (exception.getCause() instanceof RegistryRefusalException refusal
                    && CONFLICT_CODES.contains(refusal.getCode())) {
                verdict.report(
                        Promise.P5,
                        "a majority signed a checkpoint that contradicts a registered one: " + refusal.getMessage());
            }
            throw requireNonNull(exception.getCause());
        }
    }

    /** Fails every call until the returned action runs. */
    public Runnable startOutage() {
        outageCount++;
        return () -> outageCount--;
    }

    /** Restarts the registry with an empty or an old disk and returns the entries as an operator does, and starts an outage. */
    public Runnable restartWithLostEntries(boolean isWiped) {
        List<Object> confirmedState = List.of(registry.getStatus(), registry.getClusters());
        JournalReceipt receipt = registry.renewReceipt(JournalReceipt.NONE);
        JournalPage page = registry.getJournalPage(0, receipt.entryCount());
        registry.close();
        journal.truncateEntries(isWiped ? 0 : random.nextLong(receipt.entryCount()));
        registry = startRegistry();
        try {
            registry.renewReceipt(receipt);
        } catch (RegistryUnavailableException _) {
            registry.restoreJournal(List.of(page));
        }
        List<Object> recoveredState = List.of(registry.getStatus(), registry.getClusters());
        if (!recoveredState.equals(confirmedState)) {
            verdict.report(
                    Promise.P12, "the registry answers with state=" + recoveredState + ", expected=" + confirmedState);
        }
        return startOutage();
    }

    /** Loses half of the replies, after the calls have taken effect, until the returned action runs. */
    public Runnable startLosingReplies() {
        lossyPeriodCount++;
        return () -> lossyPeriodCount--;
    }

    @Override
    public void close() {
        registry.close();
    }
}
