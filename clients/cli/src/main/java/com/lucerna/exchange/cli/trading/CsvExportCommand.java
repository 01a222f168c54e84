package com.lucerna.exchange.cli.trading;

import com.lucerna.exchange.cli.ExitCodes;
import com.lucerna.exchange.client.ExchangeClient;
import com.lucerna.exchange.client.history.HistoryClient;
import com.lucerna.exchange.client.history.HistoryPage;
import com.lucerna.exchange.client.history.HistoryQuery;
import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.protocol.HistoryKinds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** A command that prints the history of a period as CSV. */
abstract class CsvExportCommand extends TraderCommand {

    /** A spreadsheet evaluates a cell that starts with one of these. The apostrophe is its own escape. */
    private static final Pattern FORMULA_START = Pattern.compile("^\\s*[=+\\-@']");

    @Option(
            names = "--from",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The start of the period: a UTC date, or a time such as 2027-01-31T08:00:00Z.")
    Instant fromTime = Instant.EPOCH;

    @Option(
            names = "--to",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description = "The end of the period, which is not included. Default: now.")
    private Instant toTime = Instant.ofEpochMilli(Long.MAX_VALUE);

    @Spec
    private @Nullable CommandSpec exportSpec;

    private final Set<HistoryPage.Gap> gaps = new LinkedHashSet<>();

    static final class TimeConverter implements picocli.CommandLine.ITypeConverter<Instant> {
        @Override
        public Instant convert(String text) {
            return text.contains("T")
                    ? Instant.parse(text)
                    : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
        }
    }

    /** The {@code --account} option. */
    static final class AccountOption {
        @Option(
                names = "--account",
                paramLabel = "ID",
                description = "Default: the key's. Another needs the admin scope.")
        int accountId = HistoryKinds.OWN_ACCOUNT;
    }

    abstract void printRecords(HistoryClient history, MarketDirectory markets);

    @Override
    final int runCommand(ExchangeClient client) {
        if (fromTime.isBefore(Instant.EPOCH)
                || !fromTime.isBefore(toTime)
                || toTime.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE))) {
            throw new UserInputException("--from=" + fromTime + " and --to=" + toTime + " are not a period since 1970");
        }
        printRecords(new HistoryClient(client), MarketDirectory.read(client));
        gaps.forEach(gap -> Objects.requireNonNull(exportSpec)
                .commandLine()
                .getErr()
                .println("incomplete: the archive has no history " + gap));
        return gaps.isEmpty() ? 0 : ExitCodes.HISTORY_INCOMPLETE;
    }

    /** Passes the rows of the period to {@code consumer}, and notes the gaps. */
    final <T> void readPeriod(HistoryClient history, HistoryQuery<T> query, Consumer<T> consumer) {
        history.readPages(query.withPeriod(fromTime.toEpochMilli(), toTime.toEpochMilli() - 1))
                .takeWhile(_ -> !getOutput().checkError())
                .forEach(page -> {
                    noteGaps(page.gaps());
                    page.rows().forEach(consumer);
                });
    }

    /** The command names {@code newGaps} and exits with {@link ExitCodes#HISTORY_INCOMPLETE}. */
    final void noteGaps(Collection<HistoryPage.Gap> newGaps) {
        gaps.addAll(newGaps);
    }

    final void printRecord(Object... values) {
        try {
            CSVFormat.RFC4180.printRecord(
                    getOutput(),
                    Arrays.stream(values).map(CsvExportCommand::formatCell).toArray());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String formatCell(Object value) {
        return switch (value) {
            case BigDecimal number -> number.toPlainString();
            case String text when FORMULA_START.matcher(text).find() -> "'" + text;
            default -> value.toString();
        };
    }
}
