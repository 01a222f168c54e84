package com.lucerna.exchange.registry.replication;

import com.lucerna.exchange.registry.journal.Journal;
import com.lucerna.exchange.transport.PeerIdentity;
import java.util.Optional;
import java.util.function.Supplier;

/** The relation of one replica to the others. The defaults are those of a registry with one replica. Thread-safe. */
public interface Replication {
    long NO_TERM = -1;

    /** Returns the journal whose appends are durable on a majority of the replicas. Closing it ends the replication. */
    Journal getJournal();

    default int getReplicaCount() {
        return 1;
    }

    /**
     * Starts to replicate, unless that has happened. The first replica runs {@code initializer} before, if no replica has an entry.
     *
     * @throws RegistryUnavailableException if it must wait for other replicas
     */
    default void joinReplicas(Runnable initializer) {
        if (getJournal().getHead().entryCount() == 0) {
            initializer.run();
        }
    }

    /** Until this call the replica can answer nothing, so it gets no leadership transfer, and hands over if it is elected. */
    default void markTablesBuilt() {}

    /** Returns the term in which this replica leads and has every committed entry, or {@link #NO_TERM}. The term may have ended. */
    default long getLeaderTerm() {
        return 0;
    }

    /** As {@link #getLeaderTerm}, but a majority confirms the term after the start of this call. */
    default long confirmLeaderTerm() {
        return getLeaderTerm();
    }

    /** Runs {@code handler}, during which {@code operator} reaches this replica. The replica that most operators reach is the leader. */
    default Object serveOperator(PeerIdentity operator, Supplier<Object> handler) {
        return handler.get();
    }

    /** Reads the manifest file, and returns the version whose revocations the links to the other replicas enforce. */
    default long reloadManifestVersion() {
        return Long.MAX_VALUE;
    }

    /** Returns an alarm if {@link #joinReplicas} may need the administrator. */
    default Optional<String> findAlarm() {
        return Optional.empty();
    }

    /** Returns whether this replica votes, knows a leader and has an intact journal. */
    default boolean isReady() {
        return true;
    }
}
