package com.lucerna.exchange.loadgen.command;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.loadgen.control.Administrator;
import com.lucerna.exchange.loadgen.control.Controller;
import com.lucerna.exchange.loadgen.control.Testbed;
import com.lucerna.exchange.loadgen.plan.IdOffsets;
import com.lucerna.exchange.loadgen.result.ProcessResult;
import com.lucerna.exchange.loadgen.session.RunContext;
import java.io.PrintWriter;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs the controller of a run whose workers are started separately. */
@Command(
        name = "control",
        description =
                "Set up a running deployment for separately started workers, then report prices, send the administrator's events and watch the servers. It writes a result for 'merge'.")
final class ControlCommand implements Runnable {
    @Spec
    private @Nullable CommandSpec spec;

    @Mixin
    private ProcessOptions options = new ProcessOptions();

    @Override
    public void run() {
        RunContext context = options.createContext();
        context.clock().setStartTimeMs(options.parseStartTimeMs());
        IdOffsets offsets = Administrator.readOffsets(context.deployment());
        if (!offsets.equals(context.plan().getOffsets())) {
            throw new UserInputException(
                    "The deployment has other ids in use than expected; give the controller and every worker --id-offsets="
                            + offsets.accountId() + "," + offsets.keyId() + "," + offsets.marketId());
        }
        PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
        Testbed testbed = Testbed.attachTo(context.deployment());
        for (String description : testbed.listUnsupported(context.getWorkload())) {
            output.println("left to you: " + description);
            context.observations().addSkippedFeature(description);
        }
        try (var controller = new Controller(context, testbed)) {
            controller.setUpExchange();
            output.printf(
                    "The set-up ended %.0f s before time 0.%n", -context.clock().getRunSeconds());
            controller.startRun().join();
            controller.finishRun(output::println);
        }
        options.writeResult(context, ProcessResult.CONTROLLER_INDEX, null);
    }
}
