package com.lucerna.exchange.operator.ownership;

import com.lucerna.exchange.config.ClusterConfig;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DirectoryOwner;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.operator.settings.SnapshotSettings;
import com.lucerna.exchange.replication.snapshot.BlockIo;
import com.lucerna.exchange.replication.snapshot.SnapshotFiles;
import com.lucerna.exchange.storage.OwnerTag;
import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import java.nio.file.Path;

/** The volumes of an operator, once they are known to be its own. */
public record OperatorVolumes(Volume logVolume, Volume snapshotVolume) {
    /** Throws a {@link UserInputException} that names what belongs to another server, and then has changed no file. */
    public static OperatorVolumes claimVolumes(Deployment deployment, int generation, int operatorId) {
        return claimVolumes(deployment, generation, operatorId, /* isLogConfirmed= */ false);
    }

    /** With {@code isLogConfirmed} it accepts a log whose origin is unknown, but still none that is foreign. */
    static OperatorVolumes claimVolumes(Deployment deployment, int generation, int operatorId, boolean isLogConfirmed) {
        ClusterConfig cluster = deployment.loadCluster(generation);
        DirectoryOwner owner = DirectoryOwner.describeOperator(deployment, cluster, operatorId);
        Path logDirectory = deployment.getDataDirectory(owner.node());
        Path snapshotDirectory = deployment.getSnapshotDirectory(owner.node());
        owner.checkDirectory(logDirectory);
        owner.checkDirectory(snapshotDirectory);
        var volumes = new OperatorVolumes(
                new DirectVolume(logDirectory, owner.formatOwnerId()), new DirectVolume(snapshotDirectory));
        if (!OwnerTag.isOwnLog(volumes.logVolume)) {
            checkNoOtherWriter(deployment, logDirectory, owner);
            LogOrigin.Verdict verdict = new LogOrigin(deployment, cluster, volumes).classifyLog();
            if (verdict == LogOrigin.Verdict.FOREIGN) {
                throw new UserInputException("the log in directory=" + logDirectory
                        + " belongs to another exchange, history or cluster than " + owner
                        + "; attach the right disk, or give the operator an empty directory");
            }
            if (verdict == LogOrigin.Verdict.UNKNOWN && !isLogConfirmed) {
                throw new UserInputException("no snapshot or signature shows that the log in directory=" + logDirectory
                        + " belongs to " + owner
                        + "; if a majority of the operators have their disks, give this one an empty directory; otherwise make sure that the disk is the right one and run 'lucerna adopt-log --generation "
                        + generation + " --id " + operatorId + "'");
            }
        }
        volumes.openSnapshotFiles().checkExchangeId(owner.exchangeId());
        owner.claimDirectory(logDirectory);
        owner.claimDirectory(snapshotDirectory);
        return volumes;
    }

    /** The logs of one exchange have the same content, so only the tag tells them apart. */
    private static void checkNoOtherWriter(Deployment deployment, Path logDirectory, DirectoryOwner owner) {
        for (int generation : deployment.listGenerations()) {
            ClusterConfig cluster = deployment.loadCluster(generation);
            for (int operatorId = 0; operatorId < cluster.operators().size(); operatorId++) {
                DirectoryOwner other = DirectoryOwner.describeOperator(deployment, cluster, operatorId);
                if (OwnerTag.isOwnLog(new DirectVolume(logDirectory, other.formatOwnerId()))) {
                    throw new UserInputException("the segment-* files in directory=" + logDirectory
                            + " were written by node=" + other.node() + ", but this server has " + owner
                            + "; attach the right disk, or give the operator an empty directory");
                }
            }
        }
    }

    SnapshotFiles openSnapshotFiles() {
        return new SnapshotFiles(snapshotVolume, new BlockIo(SnapshotSettings.DEFAULTS.ioBlockKib()));
    }
}
