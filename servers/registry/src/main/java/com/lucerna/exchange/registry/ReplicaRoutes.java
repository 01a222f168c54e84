package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.transport.PeerIdentity;
import java.io.InputStream;
import java.net.URI;
import java.util.function.Supplier;
import java.util.regex.Matcher;

/** Serves the journal to the other replicas. Any other request needs a majority to confirm that this replica is the leader. */
record ReplicaRoutes(StoredRegistry stored) implements Routes {
    /** Only the keys of configured replicas are pinned, so the authority could certify any other. */
    @Override
    public boolean isAuthorized(Object source) {
        return ConfirmingRoutes.findPeer(source, PeerIdentity.Role.REGISTRY).isEmpty()
                || RegistryTls.listSubjects(stored.getReplication().getReplicaCount())
                        .contains(source);
    }

    @Override
    public Object handleRequest(String method, URI uri, InputStream body) {
        return handleRequest(ConfirmingRoutes.ANONYMOUS_SOURCE, method, uri, body);
    }

    @Override
    public Object handleRequest(Object source, String method, URI uri, InputStream body) {
        Supplier<Object> handler = () -> routeRequest(source, method, uri, body);
        return ConfirmingRoutes.findPeer(source, PeerIdentity.Role.OPERATOR)
                .map(operator -> stored.getReplication().serveOperator(operator, handler))
                .orElseGet(handler);
    }

    private Object routeRequest(Object source, String method, URI uri, InputStream body) {
        Matcher path = RegistryRoutes.matchPath(uri);
        return switch (RegistryRoutes.formatRoute(method, path)) {
            case "GET head" -> getJournal(source).getHead();
            case "GET entries/{id}" ->
                getJournal(source)
                        .readEntries(
                                RegistryRoutes.parseLong("skippedCount", path.group(2)), /* hasAttachments= */ true);
            default -> stored.confirmLeadership().handleRequest(source, method, uri, body);
        };
    }

    @Override
    public Object selectQueue(Object source, String method, String uri) {
        return ConfirmingRoutes.getQueueKey(source, method, uri);
    }

    private Journal getJournal(Object source) {
        ConfirmingRoutes.checkRole(source, PeerIdentity.Role.REGISTRY);
        return stored.getReplication().getJournal();
    }
}
