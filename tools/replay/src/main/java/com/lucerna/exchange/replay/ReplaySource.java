package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.engine.Genesis;
import com.lucerna.exchange.engine.factory.Engines;
import com.lucerna.exchange.operator.OperatorNode;
import com.lucerna.exchange.operator.settings.OperatorSettings;
import com.lucerna.exchange.operator.settings.OperatorSpec;
import com.lucerna.exchange.replication.snapshot.LogAddress;
import com.lucerna.exchange.replication.snapshot.RestoredEpoch;
import com.lucerna.exchange.replication.state.ArchiveWatermark;
import com.lucerna.exchange.replication.state.ClusterChunk;
import com.lucerna.exchange.replication.state.LogEntry;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/** A state and the entries that continue it. */
public interface ReplaySource extends AutoCloseable {
    String DESCRIPTION = "A name such as operator-1-0 or archive-0, or the directory of a backup or an archive.";

    /** Opens sources other than an operator's files. The archive module provides one as a service. */
    interface Provider {
        /** The start epoch that selects the newest state that the log continues. */
        long NEWEST_EPOCH = Long.MAX_VALUE;

        /** Returns nothing unless {@code name} is a source of this kind. A null epoch selects the oldest state. */
        Optional<ReplaySource> openSource(Deployment deployment, String name, @Nullable Long startEpoch);

        /** Returns nothing unless {@code name} is a source of this kind that has entries. It needs no state. */
        Optional<LogTail> openLogTail(Deployment deployment, String name);
    }

    /** Iterates over entries. */
    interface Entries {
        /** Returns the next entry, which is valid until the next call, or null at the end. */
        @Nullable
        LogEntry readNextEntry();
    }

    static Optional<ReplaySource> openProvidedSource(Deployment deployment, String name, @Nullable Long startEpoch) {
        return ServiceLoader.load(Provider.class).stream()
                .flatMap(provider -> provider.get().openSource(deployment, name, startEpoch).stream())
                .findFirst();
    }

    /** Returns the state before the first entry of the exchange's first cluster. */
    static RestoredEpoch createGenesis(Deployment deployment, ClusterConfig cluster) {
        Genesis genesis =
                new OperatorSpec(deployment.exchange(), cluster, null, 0, OperatorSettings.DEFAULT).createGenesis();
        return new RestoredEpoch(
                new LogAddress(cluster.generation(), 0, 0),
                ClusterChunk.createGenesis(cluster.generation(), cluster.rulesVersion()),
                Engines.createEngine(genesis, OperatorNode.SIGNATURE_VERIFIER, cluster.rulesVersion()));
    }

    String getExchangeId();

    RestoredEpoch loadStartState();

    /** Returns the checkpoint of the start state, unless that is the genesis. */
    Optional<Checkpoint> findStartCheckpoint();

    /** Returns, by input position, the epochs at which a {@link Provider} can open this source. */
    default NavigableMap<Long, Long> listStartEpochs() {
        return Collections.emptyNavigableMap();
    }

    /** Returns the entries after the start state. */
    Entries openEntries();

    /** As {@link #openEntries}, preceded by the earlier entries that an operator has kept. Their positions may skip. */
    default Entries openRetainedEntries() {
        return openEntries();
    }

    /** Returns the checkpoint of {@code epoch} if the source holds its certificate. */
    default Optional<Checkpoint> findCertifiedCheckpoint(long epoch) {
        return findCertificate(epoch).map(CheckpointCertificate::checkpoint);
    }

    Optional<CheckpointCertificate> findCertificate(long epoch);

    /** Describes why the entries end before the source's last one. */
    Optional<String> findDamage();

    /** Returns the watermark that this source has outside its log. */
    ArchiveWatermark loadArchiveWatermark();

    @Override
    void close();
}
