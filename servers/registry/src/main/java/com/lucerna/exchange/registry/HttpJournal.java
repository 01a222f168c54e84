package com.lucerna.exchange.registry;

import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.JsonHttpClient;
import com.lucerna.exchange.settlement.RegistryRefusalException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** The copy of the journal that {@code lucerna registry-mirror} keeps on another host. */
public final class HttpJournal implements Journal {
    private final URI uri;
    private final JsonHttpClient client;

    public HttpJournal(URI uri, SSLContext sslContext) {
        this.uri = uri;
        client = new JsonHttpClient(uri, sslContext);
    }

    @Override
    public JournalHead getHead() {
        return callMirror(() -> client.getResource("head", JournalHead.class));
    }

    @Override
    public List<JournalEntry> readEntries(long skippedCount) {
        return List.of(callMirror(() -> client.getResource("entries/" + skippedCount, JournalEntry[].class)));
    }

    @Override
    public void appendEntries(List<JournalEntry> entries) {
        callMirror(() -> client.postResource("entries", entries, Map.class));
    }

    @Override
    public boolean discardJournal(JournalHead expectedHead) {
        try {
            return client.postResource("discards", expectedHead, Boolean.class);
        } catch (RegistryRefusalException _) {
            // The mirror of an earlier release has no such route.
            return false;
        }
    }

    @Override
    public void close() {
        client.close();
    }

    @Override
    public String toString() {
        return uri.toString();
    }

    /** A refusal by the mirror must not reach the registry's client as a refusal of that client's request. */
    private <T> T callMirror(Supplier<T> call) {
        try {
            return call.get();
        } catch (RegistryRefusalException e) {
            throw new RegistryUnavailableException("the mirror at uri=" + uri + " refused a request", e);
        }
    }
}
