package com.lucerna.exchange.simulator.workload;

import com.lucerna.exchange.checker.Promise;
import com.lucerna.exchange.checker.RegistryChecker;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.settlement.ClaimReceipt;
import com.lucerna.exchange.settlement.ClusterRecord;
import com.lucerna.exchange.settlement.FundingRequest;
import com.lucerna.exchange.settlement.Grant;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.simulator.check.Checks;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Deposits into and claims from the registry, and checks what the registry holds and pays (P5 to P7). */
final class Treasury {
    static final long INITIAL_DEPOSIT = 10_000_000_000_000L;

    private record Claim(Trader trader, long checkpointPosition, ClaimReceipt receipt) {}

    private final Registry registry;
    private final Checks checks;
    private final RegistryChecker checker;
    private final RandomGenerator random;
    private final List<Trader> traders;
    private final List<WithdrawalProof> proofs = new ArrayList<>();
    private final List<Claim> claims = new ArrayList<>();
    private long requestId;

    Treasury(Registry registry, Checks checks, RandomGenerator random, List<Trader> traders) {
        this.registry = registry;
        this.checks = checks;
        this.random = random;
        this.traders = traders;
        checker = new RegistryChecker(checks.verdict.getLog());
    }

    void fundAccounts() {
        List<Grant> grants = traders.stream()
                .map(trader -> new Grant(trader.accountId, 0, INITIAL_DEPOSIT))
                .toList();
        registry.fundAccounts(FundingRequest.createFaucetRequest(++requestId, grants));
    }

    void makeRandomTransfer() {
        Trader trader = traders.get(random.nextInt(traders.size()));
        switch (random.nextInt(3)) {
            case 0 -> {
                long amount = random.nextLong(1, 1_000_000);
                registry.fundAccounts(FundingRequest.createFaucetRequest(
                        ++requestId, List.of(new Grant(trader.accountId, 0, amount))));
                checks.transfers.recordDeposit(trader.accountId, amount);
            }
            case 1 -> {
                try {
                    claimLatest(trader);
                } catch (RegistryUnavailableException e) {
                    // A restored registry has no proofs until the next checkpoint.
                    if (!String.valueOf(e.getMessage()).contains("the withdrawal leaves were lost")) {
                        throw e;
                    }
                }
            }
            default -> {
                if (!proofs.isEmpty()) {
                    claim(proofs.get(random.nextInt(proofs.size())));
                }
            }
        }
    }

    private void claimLatest(Trader trader) {
        registry.findWithdrawalProof(trader.accountId).ifPresent(proof -> {
            proofs.add(proof);
            claim(proof);
        });
    }

    private void claim(WithdrawalProof proof) {
        Trader trader = traders.get(proof.leaf().accountId() - traders.getFirst().accountId);
        claims.add(new Claim(trader, getCheckpointPosition(), registry.claimWithdrawal(proof)));
    }

    /** Returns the input position of the latest registered checkpoint, or 0. */
    long getCheckpointPosition() {
        return registry.findLatestCheckpoint()
                .map(certificate -> certificate.checkpoint().inputPosition())
                .orElse(0L);
    }

    long getDepositedTotal() {
        return registry.getStatus().depositedTotal();
    }

    /** Claims everything and checks all claims; call it once a checkpoint covers the last withdrawal. */
    void checkFinalState(long withdrawnTotal) {
        traders.forEach(this::claimLatest);
        for (Claim claim : claims) {
            checks.transfers.checkClaim(
                    claim.trader().accountId,
                    claim.trader().getWithdrawnTotalAt(claim.checkpointPosition()),
                    claim.receipt().paidAmount(),
                    claim.receipt().wallet().paidTotal());
        }
        RegistryStatus status = registry.getStatus();
        checker.checkVault(status.vaultBalance(), status.depositedTotal(), status.paidTotal(), withdrawnTotal);
        if (status.paidTotal() != withdrawnTotal) {
            checks.verdict.report(
                    Promise.P11,
                    "claims paid paidTotal=" + status.paidTotal() + " of withdrawnTotal=" + withdrawnTotal);
        }
        for (CheckpointCertificate certificate :
                registry.getCheckpoints(RegistryStatus.NO_EPOCH, Registry.MAX_PAGE_LENGTH)) {
            Checkpoint checkpoint = certificate.checkpoint();
            checker.checkCheckpoint(
                    checkpoint.epoch(), checkpoint.generation(), checkpoint.inputPosition(), checkpoint);
        }
        for (ClusterRecord cluster : registry.getClusters().records()) {
            if (cluster.state() == ClusterRecord.State.CONFIRMED) {
                checker.checkHandoff(
                        cluster.announcement().handoffEpoch(),
                        cluster.announcement().cluster().generation());
            }
        }
    }
}
