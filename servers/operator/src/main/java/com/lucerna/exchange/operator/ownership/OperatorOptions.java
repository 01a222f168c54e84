package com.lucerna.exchange.operator.ownership;

import picocli.CommandLine.Option;

/** The options that select one operator of a deployment. */
public final class OperatorOptions {
    @Option(
            names = "--id",
            required = true,
            paramLabel = "N",
            description = "The operator's index in its cluster file.")
    public int id;

    @Option(names = "--generation", paramLabel = "G", description = "The cluster generation. Default: 1.")
    public int generation = 1;
}
