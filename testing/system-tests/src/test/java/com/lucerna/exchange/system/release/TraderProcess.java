package com.lucerna.exchange.system.release;

import static com.lucerna.exchange.system.cluster.TestExchange.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.lucerna.exchange.client.DeploymentClients;
import com.lucerna.exchange.config.Deployment;
import com.lucerna.exchange.launcher.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs ContinuousTrader.java on the SDK of one build. The seller's key follows the buyer's. */
final class TraderProcess implements AutoCloseable {
    private final Process process;
    private final Path logFile;

    TraderProcess(Build build, Deployment deployment, int marketId, int buyerKeyId) {
        List<String> arguments =
                new ArrayList<>(List.of(deployment.getAuthorityCertificateFile().toString(), "" + marketId));
        for (int keyId : List.of(buyerKeyId, buyerKeyId + 1)) {
            arguments.addAll(List.of(
                    "" + keyId,
                    DeploymentClients.deriveApiKey(deployment, keyId).secret()));
        }
        deployment.exchange().gateways().forEach(gateway -> arguments.add("" + gateway.port()));
        logFile = deployment.getLogFile("trader-" + marketId);
        process = build.launcher()
                .withMainClass("src/test/resources/ContinuousTrader.java")
                .startProcess(arguments, logFile, false);
        Waits.waitUntil("the first trade", TIMEOUT, () -> readLog().contains("trading\n") || !process.isAlive());
        assertThat(process.isAlive()).as(readLog()).isTrue();
    }

    /** Stops trading, asserts that the program's own checks pass, and returns its longest time without a result. */
    long finishAndGetMaxGapMs() throws IOException, InterruptedException {
        process.getOutputStream().close();
        assertThat(process.waitFor(TIMEOUT)).as(readLog()).isTrue();
        String log = readLog();
        assertThat(process.exitValue()).as(log).isZero();
        System.out.print(log);
        return Long.parseLong(log.replaceFirst("(?s).*maxGapMs=(\\d+).*", "$1"));
    }

    private String readLog() {
        return contentOf(logFile.toFile());
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
