package com.lucerna.exchange.cli;

import com.lucerna.exchange.config.Subcommand;
import com.lucerna.exchange.config.UserInputException;
import java.util.Comparator;
import java.util.ServiceLoader;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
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
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        var commandLine = new CommandLine(new LucernaCommand());
        ServiceLoader.load(Subcommand.class).stream()
                .map(provider -> new CommandLine(provider.get()))
                .sorted(Comparator.comparing(CommandLine::getCommandName))
                .forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler(LucernaCommand::reportFailure);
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
