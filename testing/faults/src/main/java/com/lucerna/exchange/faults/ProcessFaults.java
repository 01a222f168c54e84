package com.lucerna.exchange.faults;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** Freezes, cuts off from power and damages the servers of a {@link LocalCluster}. */
public final class ProcessFaults {
    private final LocalCluster cluster;

    public ProcessFaults(LocalCluster cluster) {
        this.cluster = cluster;
    }

    /**
     * Freezes a server with its connections open. Followed by {@link #restartNode} this is a power loss: every write to
     * the log is synchronous, so the page cache holds nothing that the process had counted on.
     */
    public void pauseNode(Node node) {
        sendSignal(node, "STOP");
    }

    public void resumeNode(Node node) {
        sendSignal(node, "CONT");
    }

    /** Kills the server if it is running or frozen, and starts it again. */
    public void restartNode(Node node) {
        cluster.killNode(node);
        cluster.startNode(node);
    }

    /** Kills an operator and deletes its log and snapshots. */
    public void wipeDisk(Node node) {
        cluster.killNode(node);
        listDirectories(node).forEach(directory -> runProgram("rm", "-rf", directory.toString()));
    }

    /** Copies an operator's log and snapshots, as a backup tool would while it runs, for {@link #restoreDisk}. */
    public void copyDisk(Node node, Path copyDirectory) {
        List<Path> directories = listDirectories(node);
        for (int index = 0; index < directories.size(); index++) {
            FileCopies.copyDirectory(directories.get(index), copyDirectory.resolve(Integer.toString(index)));
        }
    }

    /** Kills an operator and replaces its files by the copy, which it consumes. */
    public void restoreDisk(Node node, Path copyDirectory) {
        wipeDisk(node);
        List<Path> directories = listDirectories(node);
        for (int index = 0; index < directories.size(); index++) {
            runProgram(
                    "mv",
                    copyDirectory.resolve(Integer.toString(index)).toString(),
                    directories.get(index).toString());
        }
    }

    private List<Path> listDirectories(Node node) {
        Deployment deployment = cluster.getDeployment();
        return List.of(deployment.getDataDirectory(node.getName()), deployment.getSnapshotDirectory(node.getName()));
    }

    private void sendSignal(Node node, String signalName) {
        cluster.findProcess(node)
                .ifPresent(process -> runProgram("sh", "-c", "kill -" + signalName + " " + process.pid()));
    }

    static void runProgram(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            if (process.onExit().join().exitValue() != 0) {
                throw new IOException(output);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "command=" + List.of(command) + " failed: " + exception.getMessage(), exception);
        }
    }
}
