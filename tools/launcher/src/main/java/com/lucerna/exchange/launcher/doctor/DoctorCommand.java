package com.lucerna.exchange.launcher.doctor;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DeploymentOption;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.LocalCluster;
import com.lucerna.exchange.launcher.Node;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code lucerna doctor}. */
@Command(
        name = "doctor",
        description =
                "Check this host's files, keys, disks, huge pages and clock, and every link that its servers need. The exit code is 1 if a check fails.")
public final class DoctorCommand implements Subcommand, Callable<Integer> {
    @Mixin
    private final DeploymentOption deploymentOption = new DeploymentOption();

    @Option(
            names = "--before-restart",
            paramLabel = "NAME",
            description = "Check only that trading and settlement go on while this server restarts.")
    private @Nullable String restartedName;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        Deployment deployment = deploymentOption.loadDeployment();
        if (restartedName != null) {
            Node node = Node.parseName(restartedName);
            return runChecks(List.of(new Check(
                    "restart of " + node.getName(), () -> new RestartCheck(deployment).checkMajorityRemains(node))));
        }
        var cluster = new LocalCluster(deployment, true);
        List<Node> localNodes = cluster.listLocalNodes();
        boolean isAdministrator = Files.exists(deployment.getAuthorityKeyFile());
        if (localNodes.isEmpty() && !isAdministrator) {
            throw new UserInputException(
                    deployment.directory() + " holds the TLS key of no server; run 'lucerna host install'");
        }
        RequiredLinks links = RequiredLinks.findLinks(cluster);
        List<Check> checks = new ArrayList<>(new LocalChecks(deployment).listChecks(localNodes));
        if (localNodes.stream().anyMatch(node -> node.kind() != Node.Kind.REGISTRY)) {
            checks.add(new Check("huge pages", HugePageCheck.HOST::checkSettings));
        }
        checks.addAll(new NetworkChecks(deployment)
                .listChecks(Stream.concat(
                                localNodes.stream().flatMap(links::listServerLinks),
                                isAdministrator ? links.listAdministratorLinks() : Stream.of())
                        .distinct()
                        .toList()));
        return runChecks(checks);
    }

    private int runChecks(List<Check> checks) {
        List<Check.Result> results;
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            results =
                    checks.stream()
                            .map(check -> CompletableFuture.supplyAsync(check::runCheck, executor))
                            .toList()
                            .stream()
                            .map(CompletableFuture::join)
                            .toList();
        }
        PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
        results.forEach(result -> output.printf("%-4s %s: %s%n", result.level(), result.name(), result.detail()));
        long failedCount = results.stream()
                .filter(result -> result.level() == Check.Level.FAIL)
                .count();
        output.println("check_count=" + results.size() + " failed_count=" + failedCount);
        return failedCount == 0 ? 0 : 1;
    }
}
