package com.lucerna.exchange.loadgen.worker;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.TransferChecker;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.MerkleProof;
import com.lucerna.exchange.checkpoint.WithdrawalLeaf;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.client.CommandResult;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.SecretFiles;
import com.lucerna.exchange.loadgen.result.Metric;
import com.lucerna.exchange.loadgen.session.RegistryCalls;
import com.lucerna.exchange.loadgen.session.RunContext;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.DeploymentIdentities;
import com.lucerna.exchange.settlement.DepositRequest;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.WalletKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Makes one worker's deposits and claims at the registry, off the load threads, and checks what the registry pays. The
 * calls for one account run in order on one thread. Thread-safe.
 */
final class RegistryTransfers implements AutoCloseable {
    private static final int THREAD_COUNT = 4;
    private static final int MAX_QUEUED_CALL_COUNT = 100_000;
    private static final double POLL_SECONDS = 1;

    private final RunContext context;
    private final Registry registry;
    private final TransferChecker checker;
    private final byte[] walletSecret;
    private final List<ExecutorService> executors;
    private final ScheduledExecutorService poller = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("claim-poller").factory());
    private final Map<Integer, List<Withdrawal>> withdrawalsByAccount = new ConcurrentHashMap<>();
    private final Map<Integer, WithdrawalProof> paidProofsByAccount = new ConcurrentHashMap<>();
    private final AtomicLong lastRequestId = new AtomicLong();
    private final AtomicLong lastDepositNumber = new AtomicLong();
    private final CompletableFuture<Void> failure = new CompletableFuture<>();
    private long claimedEpoch = RegistryStatus.NO_EPOCH;

    /** A withdrawal request that was sent and not rejected. */
    static final class Withdrawal {
        private final int accountId;
        private final long amount;
        /** Until the result arrives, any checkpoint may cover it. */
        private volatile long position;

        private volatile long lifetimeTotal = Long.MAX_VALUE;
        private volatile boolean isPaid;

        private Withdrawal(int accountId, long amount) {
            this.accountId = accountId;
            this.amount = amount;
        }
    }

    RegistryTransfers(RunContext context, Registry registry) {
        this.context = context;
        this.registry = registry;
        checker = new TransferChecker(context.getViolations());
        walletSecret = SecretFiles.readSecret(
                DeploymentIdentities.getWalletSecretFile(context.deployment(), Deployment.ADMINISTRATOR_NAME));
        executors = IntStream.range(0, THREAD_COUNT)
                .<ExecutorService>mapToObj(index -> new ThreadPoolExecutor(
                        1,
                        1,
                        0,
                        TimeUnit.SECONDS,
                        new LinkedBlockingQueue<>(MAX_QUEUED_CALL_COUNT),
                        Thread.ofPlatform().daemon().name("registry-" + index).factory()))
                .toList();
    }

    TransferChecker getChecker() {
        return checker;
    }

    /** Returns a future that fails when a call does, and never completes otherwise. */
    CompletableFuture<Void> getFailure() {
        return failure;
    }

    /** Starts to claim withdrawals after each checkpoint. */
    @SuppressWarnings("FutureReturnValueIgnored")
    void startClaiming() {
        // The first call opens the connection and loads its classes, which must not happen during the run.
        poller.execute(() -> runCall(registry::getStatus));
        long periodMs = (long) (POLL_SECONDS * 1e3);
        poller.scheduleWithFixedDelay(
                () -> runCall(this::claimCoveredWithdrawals), periodMs, periodMs, TimeUnit.MILLISECONDS);
    }

    void depositFunds(int accountId, long amount) {
        DepositRequest request = WalletKey.deriveKey(walletSecret, accountId)
                .createDepositRequest(lastRequestId.incrementAndGet(), amount);
        submitCall(accountId, () -> {
            try {
                lastDepositNumber.accumulateAndGet(
                        registry.depositFunds(request).number(), Math::max);
                checker.recordDeposit(accountId, amount);
            } catch (RegistryRefusalException e) {
                if (e.getCode() != RefusalCode.INSUFFICIENT_FUNDS) {
                    throw e;
                }
            }
        });
    }

    Withdrawal beginWithdrawal(int accountId, long amount) {
        var withdrawal = new Withdrawal(accountId, amount);
        withdrawalsByAccount
                .computeIfAbsent(accountId, _ -> new CopyOnWriteArrayList<>())
                .add(withdrawal);
        return withdrawal;
    }

    void finishWithdrawal(Withdrawal withdrawal, CommandResult result) {
        if (!result.isOk()) {
            listWithdrawals(withdrawal.accountId).remove(withdrawal);
            return;
        }
        withdrawal.position = result.position();
        withdrawal.lifetimeTotal = result.value();
        checker.checkWithdrawal(withdrawal.accountId, withdrawal.amount, result.value());
        submitCall(withdrawal.accountId, () -> claimAtOnce(withdrawal));
    }

    /** Claims an account's paid withdrawals again, with the proof that was paid. */
    void repeatClaim(int accountId) {
        WithdrawalProof proof = paidProofsByAccount.get(accountId);
        if (proof != null) {
            submitCall(accountId, () -> claimWithdrawal(proof));
        }
    }

    /** Makes the last claims, waits for every call, and returns the number of the last deposit. */
    long finishTransfers() {
        poller.close();
        runCall(this::claimCoveredWithdrawals);
        executors.forEach(ExecutorService::close);
        return lastDepositNumber.get();
    }

    @Override
    public void close() {
        poller.shutdownNow();
        executors.forEach(ExecutorService::shutdownNow);
    }

    /** Claims the new total under the latest checkpoint, with the account's present path if it has one. */
    private void claimAtOnce(Withdrawal withdrawal) {
        var leaf = new WithdrawalLeaf(withdrawal.accountId, withdrawal.lifetimeTotal);
        WithdrawalProof proof = registry.findWithdrawalProof(withdrawal.accountId)
                .map(present -> new WithdrawalProof(present.epoch(), leaf, present.path()))
                .orElseGet(() -> new WithdrawalProof(
                        Math.max(0, registry.getStatus().latestEpoch()), leaf, new MerkleProof(0, 1, List.of())));
        try {
            claimWithdrawal(proof);
        } catch (RegistryRefusalException e) {
            if (e.getCode() != RefusalCode.INVALID_PROOF && e.getCode() != RefusalCode.UNKNOWN_CHECKPOINT) {
                throw e;
            }
        }
    }

    private void claimCoveredWithdrawals() {
        if (withdrawalsByAccount.isEmpty()) {
            return;
        }
        Checkpoint checkpoint = registry.findLatestCheckpoint()
                .map(CheckpointCertificate::checkpoint)
                .orElse(null);
        if (checkpoint == null || checkpoint.epoch() == claimedEpoch) {
            return;
        }
        claimedEpoch = checkpoint.epoch();
        withdrawalsByAccount.forEach((accountId, withdrawals) -> withdrawals.stream()
                .filter(withdrawal -> !withdrawal.isPaid
                        && withdrawal.lifetimeTotal != Long.MAX_VALUE
                        && withdrawal.position <= checkpoint.inputPosition())
                .mapToLong(withdrawal -> withdrawal.lifetimeTotal)
                .max()
                .ifPresent(coveredTotal -> submitCall(accountId, () -> claimCoveredTotal(accountId, coveredTotal))));
    }

    private void claimCoveredTotal(int accountId, long coveredTotal) {
        WithdrawalProof proof = registry.findWithdrawalProof(accountId).orElse(null);
        if (proof == null || proof.leaf().withdrawnTotal() < coveredTotal) {
            context.getViolations()
                    .report(
                            Promise.P11,
                            "accountId=" + accountId + " had withdrawn total=" + coveredTotal
                                    + " before a registered checkpoint, but its proof is " + proof);
        } else {
            claimWithdrawal(proof);
        }
    }

    private void claimWithdrawal(WithdrawalProof proof) {
        int accountId = proof.leaf().accountId();
        ClaimReceipt receipt = registry.claimWithdrawal(proof);
        long coveredPosition = registry.findLatestCheckpoint()
                .map(certificate -> certificate.checkpoint().inputPosition())
                .orElse(-1L);
        List<Withdrawal> withdrawals = listWithdrawals(accountId);
        long coveredTotal = withdrawals.stream()
                .filter(withdrawal -> withdrawal.position <= coveredPosition)
                .mapToLong(withdrawal -> withdrawal.amount)
                .sum();
        checker.checkClaim(
                accountId, coveredTotal, receipt.paidAmount(), receipt.wallet().paidTotal());
        paidProofsByAccount.put(accountId, proof);
        for (Withdrawal withdrawal : withdrawals) {
            if (!withdrawal.isPaid
                    && withdrawal.lifetimeTotal <= receipt.wallet().paidTotal()) {
                withdrawal.isPaid = true;
                context.observations()
                        .addToCount(Metric.WITHDRAWALS_PAID, context.clock().getRunSeconds(), 1);
            }
        }
    }

    private List<Withdrawal> listWithdrawals(int accountId) {
        return Objects.requireNonNull(withdrawalsByAccount.get(accountId));
    }

    private void submitCall(int accountId, Runnable call) {
        executors.get(accountId % THREAD_COUNT).execute(() -> runCall(call));
    }

    private void runCall(Runnable call) {
        try {
            RegistryCalls.runWithRetries(call);
        } catch (RuntimeException e) {
            failure.completeExceptionally(e);
        }
    }
}
