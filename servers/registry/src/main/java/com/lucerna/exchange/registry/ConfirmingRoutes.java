package com.lucerna.exchange.registry;

import com.lucerna.exchange.settlement.BalanceRequest;
import com.lucerna.exchange.settlement.CreditedDeposits;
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
import javax.net.ssl.SSLException;
import javax.security.auth.x500.X500Principal;

/**
 * Passes the evidence in operators' requests to a {@link JournalConfirmation} and a {@link ReceiptQuorum}. The first admits
 * changes, and the second releases the responses to transfers.
 */
final class ConfirmingRoutes implements Routes {
    static final String ANONYMOUS_SOURCE = "anonymous";

    private final SqliteRegistry registry;
    private final JournalConfirmation confirmation;
    private final ReceiptQuorum quorum;
    private final OperatorHistories histories;
    private final RegistryRoutes routes;

    private record ReadQueue(Object source) {}

    ConfirmingRoutes(SqliteRegistry registry, JournalConfirmation confirmation, ReceiptQuorum quorum) {
        this.registry = registry;
        this.confirmation = confirmation;
        this.quorum = quorum;
        histories = new OperatorHistories(quorum);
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
        switch (RegistryRoutes.formatRoute(method, RegistryRoutes.matchPath(uri))) {
            case "POST receipts" -> {
                operator.ifPresent(identity -> histories.addReceiptRequest(identity, uri));
                return renewReceipt(operator, RegistryRoutes.parseJson(body, JournalReceipt.class));
            }
            case "POST confirmations" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                confirmation.confirmByAdministrator();
                quorum.waiveReceipts();
                return Map.of();
            }
            case "POST losses" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                return registry.acceptLoss(RegistryRoutes.parseJson(body, CreditedDeposits.class));
            }
            case "GET depositreceipts" -> {
                checkRole(source, PeerIdentity.Role.OPERATOR);
                return registry.getDepositReceipts(RegistryRoutes.parsePage(uri).after());
            }
            case "POST depositreceipts" -> {
                checkRole(source, PeerIdentity.Role.OPERATOR);
                return Map.of(
                        "lastDepositNumber",
                        registry.returnDepositReceipt(RegistryRoutes.parseJson(body, DepositReceipt.class)));
            }
            // An operator of release b9a7f895 asks for the summaries of the receipts that it may delete, which are
            // none.
            case "GET wallettotals/{id}", "GET fundings/{id}" -> {
                return new DepositReceipt.Page(0, List.of());
            }
            case "GET leader" -> {
                return Map.of();
            }
            case "GET clusters" ->
                operator.filter(confirmation::addClusterPoll).ifPresent(quorum::addOperatorWithoutReceipts);
            case "GET deposits" ->
                operator.ifPresent(leader -> {
                    confirmation.addDepositCursor(
                            leader, RegistryRoutes.parsePage(uri).after());
                    quorum.setLeaderGeneration(leader.generation());
                });
            case "POST deposits", "POST claims", "POST fundings", "POST ownerfundings", "POST ownerdeposits" -> {
                admitTransfer(operator.isEmpty());
                Object response = routes.handleRequest(method, uri, body);
                // A repetition waits too, because the entry of its first attempt may still lack receipts.
                return quorum.awaitCoverage().thenApply(_ -> response);
            }
            case "POST checkpoints", "POST aborts" -> {
                confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, operator.isEmpty());
                operator.ifPresent(histories::checkMayPost);
            }
            case "POST approvals", "POST announcements" ->
                confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, operator.isEmpty());
            case "POST balanceproofs" -> {
                if (findPeer(source, PeerIdentity.Role.GATEWAY).isPresent()) {
                    return registry.getBalances()
                            .findProof(RegistryRoutes.parseJson(body, BalanceRequest.class)
                                    .accountId())
                            .orElseThrow(RegistryRoutes::createMissingBalance);
                }
            }
            case "GET balancepages/{id}" -> {
                checkRole(source, PeerIdentity.Role.REGISTRY);
                int firstPageIndex = RegistryRoutes.parseInt(
                        "firstPageIndex", uri.getPath().substring(uri.getPath().lastIndexOf('/') + 1));
                return registry.getBalances()
                        .findPart(RegistryRoutes.parsePage(uri).after(), firstPageIndex)
                        .orElseThrow(() -> RegistryRoutes.createNotFound("the leader has no later balances"));
            }
            case "GET journalpages/{id}", "POST balancepages" -> checkRole(source, PeerIdentity.Role.OPERATOR);
            case "POST keychanges" -> {
                checkRole(source, PeerIdentity.Role.OPERATOR);
                confirmation.requireStage(JournalConfirmation.Stage.RECEIPTS_MATCH, false);
            }
            default -> {}
        }
        return routes.handleRequest(method, uri, body);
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
        operator.ifPresent(confirmation::addReceiptRequest);
        JournalReceipt current;
        try {
            current = registry.renewReceipt(earlier);
        } catch (RegistryUnavailableException e) {
            throw operator.isPresent() && e.hasLostEntries()
                    ? new RegistryUnavailableException(e.getMessage() + "; " + DepositReceipts.RETURN_SIGNAL)
                    : e;
        }
        operator.ifPresent(identity -> confirmation.addReceipt(identity, earlier));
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
