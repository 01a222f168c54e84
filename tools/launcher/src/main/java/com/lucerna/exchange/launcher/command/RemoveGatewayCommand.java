package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.launcher.Node;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lucerna cluster remove-gateway}. */
@Command(
        name = "remove-gateway",
        description = "Remove gateways, running or lost, from the running exchange. No server restarts.")
final class RemoveGatewayCommand implements Runnable {
    @Mixin
    private final ChangeOptions options = new ChangeOptions();

    @Parameters(paramLabel = "NAME", arity = "1..*", description = "Such as gateway-2.")
    private List<String> names = new ArrayList<>();

    @Override
    public void run() {
        options.createChanges(_ -> {})
                .removeGateways(names.stream().distinct().map(Node::parseName).toList());
        System.out.println("Removed " + String.join(", ", names) + ".");
    }
}
