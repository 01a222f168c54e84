package com.lucerna.exchange.system.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.lucerna.exchange.cli.LucernaCommand;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The outcome of one {@code lucerna} command, run in this process. {@code output} has both streams. */
public record CommandRun(int exitCode, String output) {
    public static CommandRun runCommand(Path directory, Object... arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output);
        String[] allArguments = Stream.concat(Stream.of(arguments), Stream.of("--dir", directory))
                .map(Object::toString)
                .toArray(String[]::new);
        int exitCode =
                LucernaCommand.createCommandLine().setOut(writer).setErr(writer).execute(allArguments);
        return new CommandRun(exitCode, output.toString());
    }

    public String expectSuccess() {
        assertThat(exitCode).as(output).isZero();
        return output;
    }

    public String expectFailure() {
        return expectExitCode(1);
    }

    public String expectExitCode(int expectedCode) {
        assertThat(exitCode).as(output).isEqualTo(expectedCode);
        return output;
    }
}
