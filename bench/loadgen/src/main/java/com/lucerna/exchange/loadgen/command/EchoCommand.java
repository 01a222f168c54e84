package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.echo.EchoClient;
import com.lucerna.exchange.loadgen.result.Histograms;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** Measures an echo chain. */
@Command(
        name = "echo",
        description = "Time messages through a chain of 'echo-server' hops, and print the percentiles as JSON.")
final class EchoCommand implements Runnable {
    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(paramLabel = "HOST:PORT", converter = AddressConverter.class, description = "The first hop.")
    private @Nullable InetSocketAddress firstHop;

    @Option(names = "--rate", paramLabel = "MESSAGES", description = "Messages a second. Default: ${DEFAULT-VALUE}.")
    private int rate = 200;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "Default: ${DEFAULT-VALUE}.")
    private int durationSeconds = 30;

    @Option(names = "--buckets", description = "Also print the histogram, so that several echoes can be pooled.")
    private boolean shouldPrintBuckets;

    @Override
    public void run() {
        long messageCount = (long) ServerOptions.checkCount("--rate", rate)
                * ServerOptions.checkCount("--duration", durationSeconds);
        try {
            Histogram latency = EchoClient.measureLatency(Objects.requireNonNull(firstHop), rate, messageCount);
            Map<String, Object> figures = new LinkedHashMap<>();
            figures.put("message_count", messageCount);
            figures.put("p50_ms", Histograms.getPercentileMs(latency, 50));
            figures.put("p99_ms", Histograms.getPercentileMs(latency, 99));
            figures.put("p999_ms", Histograms.getPercentileMs(latency, 99.9));
            figures.put("max_ms", Histograms.getPercentileMs(latency, 100));
            if (shouldPrintBuckets) {
                Map<Long, Long> countsByUs = new LinkedHashMap<>();
                latency.recordedValues()
                        .forEach(bucket ->
                                countsByUs.put(bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo()));
                figures.put("counts_by_us", countsByUs);
            }
            Objects.requireNonNull(spec)
                    .commandLine()
                    .getOut()
                    .println(JsonMapper.shared().writeValueAsString(figures));
        } catch (IOException e) {
            throw new UserInputException("The echo through address=" + firstHop + " failed: " + e.getMessage(), e);
        }
    }
}
