package com.lucerna.exchange.registry;

import com.lucerna.exchange.checkpoint.BalanceProof;
import com.lucerna.exchange.protocol.MessageVersions;
import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.ClusterHistory;
import com.lucerna.exchange.settlement.CreditedDeposits;
import com.lucerna.exchange.settlement.Deposit;
import com.lucerna.exchange.settlement.DepositLogs;
import com.lucerna.exchange.settlement.HttpRegistry;
import com.lucerna.exchange.settlement.JournalPage;
import com.lucerna.exchange.settlement.JournalReceipt;
import com.lucerna.exchange.settlement.RefusalCode;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.CertificateSubjects;
import com.lucerna.exchange.transport.PeerIdentity;
import java.io.InputStream;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Applies one rule to every route: nothing is appended until the operators' receipts confirm the journal ({@link JournalConfirmation}),
 * and no response leaves until a majority's receipts cover the entries that it shows ({@link ReceiptQuorum}).
 */
final class ConfirmingRoutes implements Routes {
    static final String ANONYMOUS_SOURCE = "anonymous";
    private static final String HISTORY_QUERY_PREFIX = "historyId=";

    private final SqliteRegistry registry;
    private final JournalConfirmation confirmation;
    private final ReceiptQuorum quorum;
    private final AbandonedBranches branches;
    private final BalanceFloor balanceFloor;
    private final RegistryRoutes routes;

    /** These withhold the certificates of a history that a restore has replaced. */
    private final Set<PeerIdentity> operatorsWithHistoryId = ConcurrentHashMap.newKeySet();

    /** The last history that receipts covered when an operator asked for it. */
    private @Nullable ClusterHistory coveredClusters;

    private record ReadQueue(Object source) {}

    ConfirmingRoutes(SqliteRegistry registry, JournalConfirmation confirmation, ReceiptQuorum quorum) {
        this.registry = registry;
        this.confirmation = confirmation;
        this.quorum = quorum;
        branches = new AbandonedBranches(registry, confirmation);
        balanceFloor = new BalanceFloor(registry);
        routes = new RegistryRoutes(registry);
    }

    @Override
    public Object handleRequest(String method, URI uri, InputStream body) {
        return handleRequest(ANONYMOUS_SOURCE, method, uri, body);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // RequestHandler answers when a returned future completes.
    public Object handleRequest(Object source, String method, URI uri, InputStream body) {
        Optional<PeerIdentity> operator = findPeer(source, PeerIdentity.Role.OPERATOR);
        String route = RegistryRoutes.formatRoute(method, RegistryRoutes.matchPath(uri));
        Supplier<Object> handler = () -> routes.handleRequest(method, uri, body);
        switch (route) {
            case "POST receipts" -> {
                operator.ifPresent(identity -> recordHistoryId(identity, uri));
                return renewReceipt(operator, RegistryRoutes.parseJson(body, JournalReceipt.class));
            }
            case "POST journalpages" -> {
                List<JournalPage> pages = List.of(RegistryRoutes.parseJson(body, JournalPage[].class));
                operator.ifPresent(identity -> branches.addReturnedPages(identity, pages));
                return registry.restoreJournal(pages, confirmation.hasEverMatched());
            }
            case "POST losses" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                CreditedDeposits credited = RegistryRoutes.parseJson(body, CreditedDeposits.class);
                // Without a leader's cursor, the exchange may have credited every deposit that is given up.
                return registry.acceptLoss(
                        credited, confirmation.findMaxDepositCursor().orElse(credited.depositCursor()));
            }
            case "GET awaitedoperators" -> {
                return confirmation.listAwaitedOperators();
            }
            case "POST lostoperators" -> {
                checkRole(source, PeerIdentity.Role.ADMINISTRATOR);
                List.of(RegistryRoutes.parseJson(body, String[].class)).forEach(confirmation::declareLost);
                return Map.of();
            }
            case "POST loggeddeposits" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                return registry.addLoggedDeposits(List.of(RegistryRoutes.parseJson(body, Deposit[].class)));
            }
            case "POST loggedowners" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                registry.addLoggedOwners(RegistryRoutes.parseJson(body, DepositLogs.OwnerPage.class));
                return Map.of();
            }
            case "GET requesteddeposits" -> {
                checkRole(source, PeerIdentity.Role.OPERATOR);
                return pollDeposits(operator.orElseThrow(), uri);
            }

            case "GET leader" -> {
                return Map.of();
            }
            case "GET clusters" -> {
                if (operator.isPresent()) {
                    return pollClusters();
                }
            }

            case "POST deposits", "POST claims", "POST fundings", "POST ownerfundings", "POST ownerdeposits" -> {
                admitTransfer(operator.isEmpty());
                return answerOnceCovered(handler, registry::getEntryCount, ReceiptQuorum.Purpose.TRANSFER);
            }
            case "POST checkpoints", "POST aborts", "POST approvals", "POST announcements", "POST keychanges" -> {
                if (route.equals("POST keychanges")) {
                    checkRole(source, PeerIdentity.Role.OPERATOR);
                }
                confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, operator.isEmpty());
                if (route.equals("POST checkpoints") || route.equals("POST aborts")) {
                    operator.ifPresent(this::checkHistoryIsStated);
                }
                return answerOnceCovered(handler, () -> findShownCount(route), ReceiptQuorum.Purpose.OTHER_CHANGE);
            }
            case "POST balanceproofs" -> {
                BalanceRequest request = RegistryRoutes.parseJson(body, BalanceRequest.class);
                return HttpRegistry.UNCONFIRMED_QUERY.equals(uri.getRawQuery())
                        ? findBalanceProof(source, request)
                        : answerRead(route, () -> {
                            balanceFloor.checkBalances();
                            return findBalanceProof(source, request);
                        });
            }
            case "GET balancepages/{id}" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                int firstPageIndex = RegistryRoutes.parseInt(
                        "firstPageIndex", uri.getPath().substring(uri.getPath().lastIndexOf('/') + 1));
                return registry.getBalances()
                        .findPart(RegistryRoutes.parsePage(uri).after(), firstPageIndex)
                        .orElseThrow(() -> RegistryRoutes.createNotFound("the leader has no later balances"));
            }
            case "GET journalpages/{id}", "GET journalbase/{id}", "POST balancepages" -> {
                checkRole(source, PeerIdentity.Role.OPERATOR);
                return handler.get();
            }
            default -> {}
        }
        // Any other request that is no GET names no route.
        return !method.equals("GET") || HttpRegistry.UNCONFIRMED_QUERY.equals(uri.getRawQuery())
                ? handler.get()
                : answerRead(route, handler);
    }

    private void recordHistoryId(PeerIdentity operator, URI uri) {
        String query = uri.getRawQuery();
        if (query == null || !query.startsWith(HISTORY_QUERY_PREFIX)) {
            throw new RegistryRefusalException(
                    RefusalCode.INVALID_REQUEST, operator.formatCommonName() + MessageVersions.OLD_RELEASE_REFUSAL);
        }
        confirmation.addHistoryId(
                RegistryRoutes.parseLong("historyId", query.substring(HISTORY_QUERY_PREFIX.length())));
        operatorsWithHistoryId.add(operator);
    }

    private void checkHistoryIsStated(PeerIdentity operator) {
        if (!operatorsWithHistoryId.contains(operator)) {
            throw new RegistryUnavailableException(
                    operator.formatCommonName() + " has stated no history id since this replica leads");
        }
    }

    private BalanceProof findBalanceProof(Object source, BalanceRequest request) {
        return (findPeer(source, PeerIdentity.Role.GATEWAY).isPresent()
                        ? registry.getBalances().findProof(request.accountId())
                        : registry.findBalanceProof(request))
                .orElseThrow(RegistryRoutes::createMissingBalance);
    }

    /** The read follows the confirmation, because entries can return until then. */
    private CompletableFuture<Object> answerRead(String route, Supplier<Object> handler) {
        Supplier<CompletableFuture<Object>> read = () -> {
            confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, /* canWait= */ false);
            return answerOnceCovered(handler, () -> findShownCount(route), ReceiptQuorum.Purpose.READ);
        };
        return !confirmation.hasReached(JournalConfirmation.Stage.RECEIPTS_MATCH)
                ? quorum.awaitCoverage(0, ReceiptQuorum.Purpose.READ)
                        .exceptionally(_ -> null)
                        .thenComposeAsync(_ -> read.get(), Thread::startVirtualThread)
                : read.get();
    }

    /** Returns the count of entries on which a response depends. Checkpoints need not wait for later transfers. */
    private long findShownCount(String route) {
        return switch (route) {
            case "GET clusters" -> registry.getLastChange("clusters");
            case "GET checkpoints", "GET checkpoints/{id}", "GET proofs/{id}", "POST checkpoints" ->
                registry.getLastChange("clusters", "checkpoints");
            // An operator sends balances only after a covered read of their checkpoint.
            case "POST balanceproofs" -> 0;
            default -> registry.getEntryCount();
        };
    }

    /** A refusal and a repetition wait too, because they can result from an entry that lacks receipts. */
    private CompletableFuture<Object> answerOnceCovered(
            Supplier<Object> handler, LongSupplier shownCount, ReceiptQuorum.Purpose purpose) {
        CompletableFuture<Object> response = new CompletableFuture<>();
        try {
            response.complete(handler.get());
        } catch (RegistryRefusalException e) {
            response.completeExceptionally(e);
        }
        return quorum.awaitCoverage(shownCount.getAsLong(), purpose).thenCompose(_ -> response);
    }

    /** An operator polls on the thread that renews its receipt, so it gets the covered history at once instead of waiting. */
    private ClusterHistory pollClusters() {
        confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, /* canWait= */ false);
        balanceFloor.fixMinEpoch();
        return findCoveredClusters()
                .orElseThrow(() -> new RegistryUnavailableException(
                        "no majority of the operators has stored a receipt since this replica leads"));
    }

    private synchronized Optional<ClusterHistory> findCoveredClusters() {
        ClusterHistory clusters = registry.getClusters();
        if (quorum.isCovered(findShownCount("GET clusters"), ReceiptQuorum.Purpose.READ)) {
            coveredClusters = clusters;
        }
        return Optional.ofNullable(coveredClusters);
    }

    /** Like {@link #pollClusters}, it returns only what is covered. */
    private List<Deposit> pollDeposits(PeerIdentity leader, URI uri) {
        RegistryRoutes.Page page = RegistryRoutes.parsePage(uri);
        confirmation.addDepositCursor(leader, page.after());
        quorum.setLeaderGeneration(leader.generation());
        long coveredNumber = quorum.findCoveredDepositNumber();
        return registry.getDepositsWithRequests(page.after(), page.limit()).stream()
                .filter(deposit -> deposit.number() <= coveredNumber)
                .toList();
    }

    /** A write can wait for the operators' receipts, or behind writes that do. So a source's other requests have their own queue. */
    @Override
    public Object selectQueue(Object source, String method, String uri) {
        return getQueueKey(source, method, uri);
    }

    static Object getQueueKey(Object source, String method, String uri) {
        boolean isReadOnly = method.equals("GET") || uri.startsWith("/v1/receipts");
        return isReadOnly ? new ReadQueue(source) : source;
    }

    /** The status is 503, because a 4xx would also deny the effect of an earlier attempt whose outcome is unknown. */
    private void admitTransfer(boolean canWait) {
        confirmation.requireStage(JournalConfirmation.Stage.COMPLETE, canWait);
        if (!confirmation.waitForEvidence(quorum::isAvailable, canWait)) {
            throw new RegistryUnavailableException(
                    "this attempt was refused and changed nothing: a transfer needs a majority of the operators, and "
                            + quorum.listSilentOperators() + " store no receipts");
        }
    }

    /** An unconfirmed registry issues no receipt, because that would confirm an old journal after the next start. */
    private JournalReceipt renewReceipt(Optional<PeerIdentity> operator, JournalReceipt earlier) {
        operator.ifPresent(identity -> {
            if (registry.provesLoss(earlier)) {
                branches.addLostReceipt(identity, earlier);
            } else {
                confirmation.addReceipt(identity, earlier);
            }
            branches.abandonLostReceipt();
        });
        JournalReceipt current = registry.renewReceipt(earlier);
        if (!confirmation.hasReached(JournalConfirmation.Stage.RECEIPTS_MATCH)) {
            return earlier;
        }
        operator.ifPresent(identity -> quorum.addRenewal(identity, earlier, current));
        return current;
    }

    static void checkRole(Object source, PeerIdentity.Role role) {
        if (findPeer(source, role).isEmpty()) {
            throw new RegistryRefusalException(
                    RefusalCode.UNAUTHORIZED, "source=" + source + " lacks a certificate with role=" + role);
        }
    }

    static Optional<PeerIdentity> findPeer(Object source, PeerIdentity.Role role) {
        try {
            return source instanceof X500Principal subject
                    ? Optional.of(CertificateSubjects.parseSubject(subject)).filter(identity -> identity.role() == role)
                    : Optional.empty();
        } catch (SSLException _) {
            return Optional.empty();
        }
    }
}
