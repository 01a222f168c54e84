package com.lucerna.exchange.replay;

import com.lucerna.exchange.checkpoint.Checkpoint;
import com.lucerna.exchange.checkpoint.CheckpointCertificate;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.engine.StateFormatException;
import com.lucerna.exchange.operator.OperatorLog;
import com.lucerna.exchange.settlement.Registry;
import com.lucerna.exchange.settlement.RegistryException;
import com.lucerna.exchange.storage.LogSettings;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The options and error handling of the commands that read an operator's files. */
abstract class OfflineCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private DeploymentOption deploymentOption = new DeploymentOption();

    @Spec
    private @Nullable CommandSpec spec;

    /** Returns the exit code. */
    abstract int runCommand(Deployment deployment, PrintWriter out);

    @Override
    public final Integer call() {
        try {
            return runCommand(
                    deploymentOption.loadDeployment(),
                    Objects.requireNonNull(spec).commandLine().getOut());
        } catch (UncheckedIOException e) {
            throw new UserInputException(e.getMessage() + ": " + e.getCause(), e);
        } catch (RegistryException | StateFormatException | IllegalArgumentException | IllegalStateException e) {
            // The files are of an unknown version, do not continue each other, or changed while they were read.
            throw new UserInputException(String.valueOf(e.getMessage()), e);
        }
    }

    static Optional<Checkpoint> findRegistered(Registry registry, long epoch) {
        return registry.findCheckpoint(epoch).map(CheckpointCertificate::checkpoint);
    }

    /** Returns the deployment's log settings without preallocation, which a running operator does by itself. */
    static LogSettings loadLogSettings(Deployment deployment) {
        return OperatorLog.raiseLimits(deployment.loadSettings("log", LogSettings.class, LogSettings.DEFAULT))
                .removePreallocation();
    }

    static void reportDamage(ReplaySource source, PrintWriter out) {
        source.findDamage().ifPresent(damage -> out.println("warning: " + damage));
    }
}
