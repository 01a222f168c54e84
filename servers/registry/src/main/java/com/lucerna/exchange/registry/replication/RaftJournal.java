package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.ManifestFile;
import com.lucerna.exchange.config.RegistryReplicas;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.registry.journal.FileJournal;
import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.registry.journal.JournalEntry;
import com.lucerna.exchange.registry.journal.JournalHead;
import com.lucerna.exchange.settlement.JsonHttpClient;
import com.lucerna.exchange.settlement.RegistryTls;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import com.lucerna.exchange.transport.PeerIdentity;
import com.lucerna.exchange.transport.TlsCredentials;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The journal of one of three replicas. Reads are local, and an append goes through the Raft log. */
public final class RaftJournal implements Journal, Replication {
    public static final String LOG_DIRECTORY_NAME = "raft";

    private final Object appendLock = new Object();
    private final int replicaId;
    private final List<RegistryReplicas.Replica> replicas;
    private final TlsCredentials credentials;
    private final Path logDirectory;
    private final FileJournal local;
    private final JournalStateMachine machine;

    /** Null until this replica has joined the others, and while it replaces an obsolete log. */
    private volatile @Nullable ReplicaAgent agent;

    private RaftJournal(Deployment deployment, int replicaId, Path logDirectory, FileJournal local) {
        String nodeName = RegistryReplicas.getNodeName(replicaId);
        this.replicaId = replicaId;
        this.logDirectory = logDirectory;
        this.local = local;
        replicas = RegistryReplicas.listReplicas(deployment);
        credentials = TlsCredentials.load(deployment, nodeName);
        SSLContext tls = RegistryTls.createClientContext(deployment, nodeName);
        List<Supplier<URI>> uris = RegistryReplicas.followUris(deployment);
        machine = new JournalStateMachine(
                local,
                IntStream.range(0, replicas.size())
                        .filter(id -> id != replicaId)
                        .boxed()
                        .collect(Collectors.toMap(id -> id, id -> new JsonHttpClient(uris.get(id), tls))));
    }

    /** Returns the replication of {@code local} that {@code deployment} configures. */
    public static Replication createReplication(Deployment deployment, int replicaId, FileJournal local) {
        Path logDirectory = deployment
                .getDataDirectory(RegistryReplicas.getNodeName(replicaId))
                .resolve(LOG_DIRECTORY_NAME);
        if (RegistryReplicas.listReplicas(deployment).size() > 1) {
            return new RaftJournal(deployment, replicaId, logDirectory, local);
        }
        if (Files.exists(logDirectory)) {
            throw new UserInputException(logDirectory + " shows that this registry has other replicas, but "
                    + ManifestFile.getFile(deployment) + " lists none");
        }
        return () -> local;
    }

    /** A replica without an intact log has forgotten its acknowledgments, so it copies the entries before it gets a new one. */
    @Override
    public void joinReplicas(Runnable initializer) {
        ReplicaAgent running = agent;
        if (running != null) {
            running.checkRunning();
            if (!running.isLogObsolete()) {
                return;
            }
            LoggerFactory.getLogger(RaftJournal.class)
                    .warn(
                            "replacing logDirectory={}, whose pruned entries conflict with the leader's log",
                            logDirectory);
            running.close();
            agent = null;
            ReplicaAgent.deleteLog(logDirectory);
        }
        if (Files.notExists(logDirectory) || !ReplicaAgent.hasIntactLog(logDirectory)) {
            if (!machine.copyCommittedEntries()) {
                throw new RegistryUnavailableException(
                        "a replica without a log needs the leader, or both other replicas with equal journals");
            }
            if (replicaId == 0 && local.getHead().entryCount() == 0) {
                initializer.run();
            }
            ReplicaAgent.replaceLog(logDirectory);
        }
        agent = new ReplicaAgent(replicaId, replicas, credentials, logDirectory, machine);
    }

    @Override
    public void markTablesBuilt() {
        Objects.requireNonNull(agent).markTablesBuilt();
    }

    @Override
    public Journal getJournal() {
        return this;
    }

    @Override
    public int getReplicaCount() {
        return replicas.size();
    }

    @Override
    public long getLeaderTerm() {
        ReplicaAgent running = agent;
        return running == null ? NO_TERM : running.getLeaderTerm();
    }

    @Override
    public long confirmLeaderTerm() {
        long term = getLeaderTerm();
        return term != NO_TERM && Objects.requireNonNull(agent).confirmTerm(term) ? term : NO_TERM;
    }

    @Override
    public Object serveOperator(PeerIdentity operator, Supplier<Object> handler) {
        ReplicaAgent running = agent;
        return running == null ? handler.get() : running.serveOperator(operator, handler);
    }

    @Override
    public boolean isReady() {
        ReplicaAgent running = agent;
        return running != null && running.isReady();
    }

    @Override
    public Optional<String> findAlarm() {
        return machine.findAlarm();
    }

    /** The others must not take the first replica's journal for empty while it may still be initialized. */
    @Override
    public JournalHead getHead() {
        boolean mayInitialize = replicaId == 0 && agent == null;
        JournalHead head = local.getHead();
        if (mayInitialize && head.entryCount() == 0) {
            throw new RegistryUnavailableException("the first replica has not started its journal");
        }
        return head;
    }

    @Override
    public List<JournalEntry> readEntries(long skippedCount, boolean hasAttachments) {
        return local.readEntries(skippedCount, hasAttachments);
    }

    /** Without {@code entries}, it commits the present head, with which every replica then compares its journal. */
    @Override
    public void appendEntries(List<JournalEntry> entries) {
        commitEntries(entries, /* isReplacement= */ false);
    }

    @Override
    public void replaceEntries(List<JournalEntry> entries) {
        commitEntries(entries, /* isReplacement= */ true);
    }

    @Override
    public long reloadManifestVersion() {
        return credentials.reloadManifest().getVersion();
    }

    private void commitEntries(List<JournalEntry> entries, boolean isReplacement) {
        synchronized (appendLock) {
            long term = getLeaderTerm();
            if (term == NO_TERM
                    || !Objects.requireNonNull(agent).commitRecord(term, createRecord(entries, isReplacement))) {
                throw new RegistryUnavailableException(RegistryUnavailableException.NOT_LEADER);
            }
            if (!entries.isEmpty() && !local.containsHead(entries.getLast().computeHead())) {
                throw new RegistryUnavailableException("the journal has lost the committed entry");
            }
        }
    }

    private List<byte[]> createRecord(List<JournalEntry> entries, boolean isReplacement) {
        JournalHead head = isReplacement ? entries.getFirst().previousHead() : local.getHead();
        for (JournalEntry entry : entries) {
            entry.checkFollows(head);
            head = entry.computeHead();
        }
        return JournalStateMachine.encodeRecord(head, entries, isReplacement);
    }

    @Override
    public boolean isSelfRepairing() {
        return !machine.hasAbandonedEntries();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(machine, agent, local);
    }
}
