package com.lucerna.exchange.cli.trading;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows of text in aligned columns. */
final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();

    TextTable(String... headings) {
        rows.add(List.of(headings));
    }

    void addRow(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> cell instanceof BigDecimal number ? number.toPlainString() : cell.toString())
                .toList());
    }

    void print(PrintWriter output) {
        String format = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .mapToObj(width -> "%-" + width + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row ->
                output.println(String.format(Locale.ROOT, format, row.toArray()).stripTrailing()));
    }
}
