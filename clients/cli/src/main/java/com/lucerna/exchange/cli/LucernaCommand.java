package com.lucerna.exchange.cli;

import com.lucerna.exchange.affinity.CpuPlacement;
import com.lucerna.exchange.config.FileOwners;
import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The entry point. Each module contributes its subcommands as {@link Subcommand} services. */
@Command(
        name = "lucerna",
        description = "A replicated perpetual-futures exchange.",
        mixinStandardHelpOptions = true,
        versionProvider = LucernaCommand.class,
        scope = ScopeType.INHERIT)
public final class LucernaCommand implements IVersionProvider {
    public static void main(String[] arguments) {
        CpuPlacement.startForProcess();
        // Only a PrintWriter directly on the PrintStream reports its errors, which ends an export at a closed pipe.
        CommandLine commandLine = createCommandLine(arguments.length == 0 ? "" : arguments[0])
                .setOut(new PrintWriter(System.out, true, System.out.charset()));
        System.exit(checkStandardOutput(commandLine, commandLine.execute(arguments)));
    }

    /** Returns {@code exitCode}, unless it implies a complete output and a write to standard output has failed. */
    private static int checkStandardOutput(CommandLine commandLine, int exitCode) {
        if (!commandLine.getOut().checkError()) {
            return exitCode;
        }
        commandLine
                .getErr()
                .println("error: a write to standard output failed; the command has run, but its output is incomplete");
        return exitCode == CommandLine.ExitCode.OK || exitCode == ExitCodes.HISTORY_INCOMPLETE
                ? ExitCodes.OUTPUT_FAILED
                : exitCode;
    }

    public static CommandLine createCommandLine() {
        return createCommandLine("");
    }

    /** Models only the subcommand {@code name} if there is one, because modelling all takes a third of a short command. */
    private static CommandLine createCommandLine(String name) {
        List<ServiceLoader.Provider<Subcommand>> all = ServiceLoader.load(Subcommand.class).stream()
                .sorted(Comparator.comparing(LucernaCommand::getName))
                .toList();
        List<ServiceLoader.Provider<Subcommand>> named =
                all.stream().filter(provider -> getName(provider).equals(name)).toList();
        var commandLine = new CommandLine(new LucernaCommand());
        (named.isEmpty() ? all : named).forEach(provider -> commandLine.addSubcommand(provider.get()));
        return commandLine
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(LucernaCommand::executeCommand)
                .setExecutionExceptionHandler(LucernaCommand::reportFailure);
    }

    /** Whatever its outcome, a command that ran as root leaves files that the servers' user can open. */
    private static int executeCommand(ParseResult parseResult) {
        try {
            return new CommandLine.RunLast().execute(parseResult);
        } finally {
            CommandLine commandLine = parseResult.asCommandLineList().getLast();
            OptionSpec option = commandLine.getCommandSpec().findOption("--dir");
            if (option != null && option.getValue() instanceof Path directory) {
                try {
                    FileOwners.inheritServerFileOwners(directory);
                } catch (IOException exception) {
                    // The exit code must report the command's own outcome, such as that of a deposit.
                    commandLine
                            .getErr()
                            .println("error: cannot set the owners of the files in " + directory + ": " + exception);
                }
            }
        }
    }

    private static String getName(ServiceLoader.Provider<Subcommand> provider) {
        return provider.type().getAnnotation(Command.class).name();
    }

    private static int reportFailure(Exception exception, CommandLine commandLine, ParseResult parseResult)
            throws Exception {
        if (!(exception instanceof UserInputException)) {
            throw exception;
        }
        commandLine.getErr().println("error: " + exception.getMessage());
        return CommandLine.ExitCode.SOFTWARE;
    }

    @Override
    public String[] getVersion() {
        return new String[] {"lucerna " + LucernaCommand.class.getPackage().getImplementationVersion()};
    }
}
