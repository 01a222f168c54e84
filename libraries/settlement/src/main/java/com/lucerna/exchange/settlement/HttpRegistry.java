package com.lucerna.exchange.settlement;

import com.lucerna.exchange.checkpoint.AbortCertificate;
import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.checkpoint.SignedAnnouncement;
import com.lucerna.exchange.checkpoint.SignedApproval;
import com.lucerna.exchange.checkpoint.VerifyingKey;
import com.lucerna.exchange.checkpoint.WithdrawalProof;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ExchangeHistory;
import com.lucerna.exchange.config.RegistryReplicas;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** The client of the registry's HTTP API. It repeats a request only at another leader. */
public final class HttpRegistry implements Registry, AutoCloseable {
    /** The query of a read that accepts a journal which the operators' receipts have not confirmed. */
    public static final String UNCONFIRMED_QUERY = "unconfirmed";

    private final FailoverClient client;
    private long historyId;
    private String readSuffix = "";
    private String balanceSuffix = "";

    /** Creates a client for {@code baseUri}, such as {@code https://127.0.0.1:7100}. */
    public HttpRegistry(URI baseUri, SSLContext sslContext) {
        this(List.of(baseUri), sslContext);
    }

    /** Creates a client that finds the leader among the replicas at {@code baseUris}. */
    public HttpRegistry(List<URI> baseUris, SSLContext sslContext) {
        this(new FailoverClient(
                baseUris.stream().<Supplier<URI>>map(uri -> () -> uri).toList(), sslContext));
    }

    private HttpRegistry(Deployment deployment, SSLContext sslContext) {
        this(new FailoverClient(RegistryReplicas.followUris(deployment), sslContext));
    }

    private HttpRegistry(FailoverClient client) {
        this.client = client;
    }

    /** Creates a client that presents the certificate of a server or the administrator, as large requests require. */
    public static HttpRegistry createClient(Deployment deployment, String nodeName) {
        return new HttpRegistry(deployment, RegistryTls.createClientContext(deployment, nodeName));
    }

    /** Creates an operator's client, which states its history id with each receipt.  */
    public static HttpRegistry createOperatorClient(Deployment deployment, String operatorName) {
        HttpRegistry registry = createClient(deployment, operatorName);
        registry.historyId = ExchangeHistory.loadHistory(deployment).historyId();
        return registry;
    }

    /** Creates an anonymous client. Like the other, it requires the key that {@code deployment} pins for the registry. */
    public static HttpRegistry createClient(Deployment deployment) {
        return new HttpRegistry(deployment, RegistryTls.createClientContext(deployment));
    }

    /**
     * Lets this client read the status, a checkpoint, an owner's wallet, the clusters and the key changes while the operators are down. Those answers can be
     * from old disks, and can include entries that are lost later.
     */
    public HttpRegistry acceptUnconfirmedReads() {
        readSuffix = "?" + UNCONFIRMED_QUERY;
        return this;
    }

    /** Lets this client get balance proofs from a leader that no operator has reached. They can be of an earlier epoch than the last proof. */
    public void acceptUnconfirmedBalances() {
        balanceSuffix = "?" + UNCONFIRMED_QUERY;
    }

    @Override
    public RegistryStatus getStatus() {
        return client.getResource("status" + readSuffix, RegistryStatus.class);
    }

    @Override
    public List<Deposit> getDeposits(long afterNumber, int limit) {
        return List.of(client.getResource("deposits?after=" + afterNumber + "&limit=" + limit, Deposit[].class));
    }

    @Override
    public List<Deposit> getDepositsWithRequests(long afterNumber, int limit) {
        return List.of(
                client.getResource("requesteddeposits?after=" + afterNumber + "&limit=" + limit, Deposit[].class));
    }

    @Override
    public Wallet getWallet(int accountId) {
        return client.getResource("wallets/" + accountId, Wallet.class);
    }

    @Override
    public FundingReceipt fundAccounts(FundingRequest request) {
        return client.postResource("fundings", request, FundingReceipt.class);
    }

    @Override
    public Deposit depositFunds(DepositRequest request) {
        return client.postResource("deposits", request, Deposit.class);
    }

    @Override
    public Optional<Wallet> findOwnerWallet(VerifyingKey ownerKey) {
        return findResource("owners/" + ownerKey + readSuffix, Wallet.class);
    }

    @Override
    public Wallet fundOwner(OwnerFundingRequest request) {
        return client.postResource("ownerfundings", request, Wallet.class);
    }

    @Override
    public Deposit depositOwnerFunds(OwnerDepositRequest request) {
        return client.postResource("ownerdeposits", request, Deposit.class);
    }

    @Override
    public OptionalInt postCheckpoint(CheckpointSubmission submission) {
        return client.postResource("checkpoints", submission, Map.class).get(CheckpointSubmission.NEXT_PAGE_KEY)
                        instanceof Integer pageIndex
                ? OptionalInt.of(pageIndex)
                : OptionalInt.empty();
    }

    @Override
    public Optional<CheckpointCertificate> findCheckpoint(long epoch) {
        return findResource("checkpoints/" + epoch + readSuffix, CheckpointCertificate.class);
    }

    @Override
    public List<CheckpointCertificate> getCheckpoints(long afterEpoch, int limit) {
        return List.of(client.getResource(
                "checkpoints?after=" + afterEpoch + "&limit=" + limit, CheckpointCertificate[].class));
    }

    @Override
    public ClusterHistory getClusters() {
        return client.getResource("clusters" + readSuffix, ClusterHistory.class);
    }

    @Override
    public void postApproval(SignedApproval approval) {
        client.postResource("approvals", approval, Map.class);
    }

    @Override
    public void postAnnouncement(SignedAnnouncement announcement) {
        client.postResource("announcements", announcement, Map.class);
    }

    @Override
    public void postAbort(AbortCertificate certificate) {
        client.postResource("aborts", certificate, Map.class);
    }

    @Override
    public Optional<WithdrawalProof> findWithdrawalProof(int accountId) {
        return findResource("proofs/" + accountId, WithdrawalProof.class);
    }

    @Override
    public BalancePart.Progress postBalances(BalancePart part) {
        return client.postResource("balancepages", part, BalancePart.Progress.class);
    }

    @Override
    public Optional<BalanceProof> findBalanceProof(BalanceRequest request) {
        return findResponse(() -> client.postResource("balanceproofs" + balanceSuffix, request, BalanceProof.class));
    }

    /** Returns a part of the leader's balances, unless they are of an epoch up to {@code afterEpoch}. The client needs a replica's certificate. */
    public Optional<BalancePart> findBalancePart(long afterEpoch, int firstPageIndex) {
        return findResource("balancepages/" + firstPageIndex + "?after=" + afterEpoch, BalancePart.class);
    }

    @Override
    public ClaimReceipt claimWithdrawal(WithdrawalProof proof) {
        return client.postResource("claims", proof, ClaimReceipt.class);
    }

    @Override
    public JournalReceipt renewReceipt(JournalReceipt earlier) {
        return client.postResource("receipts?historyId=" + historyId, earlier, JournalReceipt.class);
    }

    @Override
    public JournalPage getJournalPage(long afterCount, long lastCount) {
        return client.getResource("journalpages/" + lastCount + "?after=" + afterCount, JournalPage.class);
    }

    @Override
    public long getJournalBase(long entryCount) {
        return client.getResource("journalbase/" + entryCount, Long.class);
    }

    @Override
    public long restoreJournal(List<JournalPage> pages) {
        return client.postResource("journalpages", pages, Long.class);
    }

    @Override
    public void postKeyChanges(KeyChanges changes) {
        client.postResource("keychanges", changes, Map.class);
    }

    @Override
    public KeyChanges getKeyChanges(int afterKeyId) {
        return client.getResource("keychanges/" + afterKeyId + readSuffix, KeyChanges.class);
    }

    /** Returns the operators without whose receipts the running majority cannot confirm the journal.  */
    public List<String> listAwaitedOperators() {
        return List.of(client.getResource("awaitedoperators", String[].class));
    }

    /** Lets the registry go on without one of {@link #listAwaitedOperators}. The client needs the administrator's certificate. */
    public void declareOperatorLost(String operatorName) {
        client.postResource("lostoperators", List.of(operatorName), Map.class);
    }

    /** Offers deposits from the exchange's logs to the next {@link #acceptLoss}. The client needs a replica's certificate. */
    public DepositLogs.JournalEnd postLoggedDeposits(List<Deposit> deposits) {
        return client.postResource("loggeddeposits", deposits, DepositLogs.JournalEnd.class);
    }

    /** As {@link #postLoggedDeposits}, for the owners in the exchange's state. */
    public void postLoggedOwners(DepositLogs.OwnerPage page) {
        client.postResource("loggedowners", page, Map.class);
    }

    /** Lets the registry go on without its lost entries, and returns the lines of a report. The client needs a replica's certificate. */
    public List<String> acceptLoss(CreditedDeposits credited) {
        return List.of(client.postResource("losses", credited, String[].class));
    }

    @Override
    public void close() {
        client.close();
    }

    private <T> Optional<T> findResource(String path, Class<T> responseType) {
        return findResponse(() -> client.getResource(path, responseType));
    }

    private static <T> Optional<T> findResponse(Supplier<T> call) {
        try {
            return Optional.of(call.get());
        } catch (RegistryRefusalException e) {
            if (e.getCode() == RefusalCode.NOT_FOUND) {
                return Optional.empty();
            }
            throw e;
        }
    }
}
