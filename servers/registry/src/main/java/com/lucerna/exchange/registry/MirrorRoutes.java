package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.RegistryTls;
import java.io.InputStream;
import java.net.URI;
import java.security.Principal;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/** Serves a copy of the journal to the registry's {@link HttpJournal}, and to no other client. */
record MirrorRoutes(Journal journal) implements Routes {
    @Override
    public boolean isAuthorized(Object source) {
        return source instanceof Principal subject && subject.getName().equals(RegistryTls.REGISTRY_SUBJECT);
    }

    @Override
    public Object handleRequest(String method, URI uri, InputStream body) {
        Matcher path = RegistryRoutes.matchPath(uri);
        return switch (RegistryRoutes.formatRoute(method, path)) {
            case "GET head" -> journal.getHead();
            case "GET entries/{id}" -> journal.readEntries(RegistryRoutes.parseLong("skippedCount", path.group(2)));
            case "POST entries" -> {
                journal.appendEntries(List.of(RegistryRoutes.parseJson(body, JournalEntry[].class)));
                yield Map.of();
            }
            case "POST discards" -> journal.discardJournal(RegistryRoutes.parseJson(body, JournalHead.class));
            default -> throw RegistryRoutes.createNotFound("the mirror has no route for uri=" + uri);
        };
    }
}
