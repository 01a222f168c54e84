import com.lucerna.exchange.cli.LucernaCommand;
import java.util.ArrayList;
import java.util.List;

/** Runs several {@code lucerna} commands in one JVM, until one fails. Arguments: the deployment, then each command. */
final class CommandScript {
    public static void main(String[] arguments) {
        int exitCode = 0;
        for (int index = 1; index < arguments.length && exitCode == 0; index++) {
            List<String> words = new ArrayList<>(List.of(arguments[index].split(" ")));
            words.addAll(List.of("--dir", arguments[0]));
            exitCode = LucernaCommand.createCommandLine().execute(words.toArray(String[]::new));
        }
        System.exit(exitCode);
    }
}
