package com.lucerna.exchange.registry.command;

import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryJson;
import com.lucerna.exchange.settlement.RegistryStatus;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;

/** Fetches a proof and verifies it locally. */
@Command(
        name = "proof",
        description =
                "Verify an account's withdrawals or equity against a checkpoint's signatures locally, and print the proof as JSON.")
public final class ProofCommand extends AccountCommand {
    private static final int EPOCH_SLACK = 2;

    @Option(names = "--balance", description = "Prove the account's equity instead of its withdrawals.")
    private boolean isOfBalance;

    @Option(
            names = "--unconfirmed",
            description =
                    "Accept a balance that may be of an earlier epoch than the last proof, for use while the operators are down.")
    private boolean acceptsEarlierEpoch;

    @Option(names = "--file", paramLabel = "FILE", description = "Verify this saved proof instead of the latest one.")
    private @Nullable Path file;

    @Option(names = "--sub-account", paramLabel = "ID", description = "Prove this sub-account, with its owner's key.")
    private @Nullable Integer subAccountId;

    @Mixin
    private final WalletKeyOption walletKeyOption = new WalletKeyOption();

    @Override
    void callRegistry(Registry registry) {
        int holderId = getAccountId(registry);
        int accountId = Objects.requireNonNullElse(subAccountId, holderId);
        if (isOfBalance) {
            BalanceProof proof = file != null
                    ? readProof(file, BalanceProof.class)
                    : findBalanceProof(registry, createRequest(registry.getStatus(), accountId, holderId))
                            .orElseThrow(
                                    () -> new UserInputException(
                                            "the registry has no balance of account=" + accountId + " that holder="
                                                    + holderId + " may read"
                                                    + "; it needs a checkpoint of rules version 5 that follows the account's creation"));
            checkProof(
                    registry,
                    accountId,
                    proof.epoch(),
                    checkpoint -> proof.accountId() == accountId && proof.verifyAgainst(checkpoint));
            printLine(RegistryJson.MAPPER.writeValueAsString(proof));
            printError("verified: epoch=" + proof.epoch() + " account=" + accountId + " equity="
                    + formatAmount(proof.equity()));
        } else {
            WithdrawalProof proof = file != null
                    ? readProof(file, WithdrawalProof.class)
                    : registry.findWithdrawalProof(accountId)
                            .orElseThrow(() ->
                                    new UserInputException("no registered checkpoint covers a withdrawal of account="
                                            + accountId + "; --balance proves its equity"));
            checkProof(
                    registry,
                    accountId,
                    proof.epoch(),
                    checkpoint -> proof.leaf().accountId() == accountId && proof.verifyAgainst(checkpoint));
            printLine(RegistryJson.MAPPER.writeValueAsString(proof));
        }
    }

    /** A balance proof is verified against the signatures of its epoch, and must work while the operators are down. */
    @Override
    void configureClient(HttpRegistry registry) {
        if (isOfBalance) {
            registry.acceptUnconfirmedReads();
        }
        if (acceptsEarlierEpoch) {
            registry.acceptUnconfirmedBalances();
        }
    }

    private Optional<BalanceProof> findBalanceProof(Registry registry, BalanceRequest request) {
        try {
            return registry.findBalanceProof(request);
        } catch (RegistryUnavailableException e) {
            throw acceptsEarlierEpoch
                    ? e
                    : new RegistryUnavailableException(
                            e.getMessage()
                                    + "; --unconfirmed proves the balance that the registry has, which may be of an earlier epoch");
        }
    }

    private BalanceRequest createRequest(RegistryStatus status, int accountId, int holderId) {
        // Checkpoints can be registered before the request arrives.
        var request = new BalanceRequest(accountId, holderId, status.latestEpoch() + EPOCH_SLACK, "");
        return findPrivateKey()
                .map(key -> request.withSignature(status.exchangeId(), key))
                .orElseGet(() ->
                        request.withHmac(status.exchangeId(), walletKeyOption.loadKey(this::loadDeployment, holderId)));
    }

    private static <T> T readProof(Path proofFile, Class<T> type) {
        try {
            return Optional.ofNullable(RegistryJson.MAPPER.readValue(proofFile, type))
                    .orElseThrow(() -> new UserInputException("--file=" + proofFile + " holds null"));
        } catch (JacksonException e) {
            throw new UserInputException(
                    "--file=" + proofFile + " is not a " + type.getSimpleName() + ": " + e.getOriginalMessage(), e);
        }
    }

    private static void checkProof(Registry registry, int accountId, long epoch, Predicate<Checkpoint> isProven) {
        ClusterHistory clusters = registry.getClusters();
        if (registry.findCheckpoint(epoch)
                .filter(certificate ->
                        clusters.verifyCertificate(certificate) && isProven.test(certificate.checkpoint()))
                .isEmpty()) {
            throw new UserInputException("the proof of account=" + accountId
                    + " does not verify against a majority-signed checkpoint of epoch=" + epoch);
        }
    }
}
