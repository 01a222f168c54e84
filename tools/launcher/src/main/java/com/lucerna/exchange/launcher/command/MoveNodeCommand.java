package com.lucerna.exchange.launcher.command;

import com.lucerna.exchange.config.ConfigChecks;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.launcher.Node;
import com.lucerna.exchange.launcher.provision.PublicKeysOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code lucerna cluster move-node}. */
@Command(
        name = "move-node",
        description =
                "Move servers, running or lost, to other hosts, and revoke their old certificates. No other server restarts.")
final class MoveNodeCommand implements Runnable {
    @Mixin
    private final ChangeOptions options = new ChangeOptions();

    @Mixin
    private final PublicKeysOption publicKeys = new PublicKeysOption();

    @Mixin
    private final SiteOption sites = new SiteOption();

    @Parameters(
            paramLabel = "NAME=HOST",
            arity = "1..*",
            description = "A server and its new host. Give all servers of a lost site at once.")
    private List<String> moves = new ArrayList<>();

    @Override
    public void run() {
        Map<Node, String> hostsByNode = new LinkedHashMap<>();
        for (String move : moves) {
            String[] parts = move.split("=", -1);
            if (parts.length != 2 || !parts[1].matches(ConfigChecks.HOST_PATTERN)) {
                throw new UserInputException("argument=\"" + move + "\" is not NAME=HOST");
            }
            if (hostsByNode.put(Node.parseName(parts[0]), parts[1]) != null) {
                throw new UserInputException("node=" + parts[0] + " is given twice");
            }
        }
        options.createChanges(sites::updateDraft).moveNodes(hostsByNode, publicKeys.createProvisioner());
        hostsByNode.forEach((node, host) -> System.out.println("Moved " + node.getName() + " to " + host + "."));
    }
}
