package com.lucerna.exchange.launcher;

import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.config.DurableFiles;
import io.netty.util.NetUtil;
import java.nio.file.Path;
import java.util.Locale;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The status ports of a deployment's servers, in the format of Prometheus's file-based service discovery. */
public final class ScrapeTargets {
    private static final String FILE_NAME = "prometheus-targets.json";

    private ScrapeTargets() {}

    /** Replaces the file with the servers that are not retired, and returns its path. */
    public static Path writeFile(Deployment deployment) {
        ArrayNode groups = JsonNodeFactory.instance.arrayNode();
        for (Node node : new LocalCluster(deployment, true).listNodes()) {
            String job = "lucerna-" + node.kind().name().toLowerCase(Locale.ROOT);
            ObjectNode group = groups.addObject();
            group.putArray("targets").add(NetUtil.toSocketAddressString(node.getStatusAddress(deployment)));
            group.putObject("labels")
                    .put("job", node.kind() == Node.Kind.OPERATOR ? job + "-" + node.generation() : job)
                    .put("instance", node.getName());
        }
        Path file = deployment.directory().resolve(FILE_NAME);
        DurableFiles.replaceFile(file, groups.toPrettyString() + "\n", DurableFiles.Access.PUBLIC);
        return file;
    }
}
