package com.lucerna.exchange.cli.trading;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Rows of text in aligned columns. */
final class TextTable {
    private static final int COLUMN_GAP = 2;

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
        int[] widths = IntStream.range(0, rows.getFirst().size())
                .map(column -> rows.stream()
                        .mapToInt(row -> row.get(column).length())
                        .max()
                        .orElseThrow())
                .toArray();
        for (List<String> row : rows) {
            var line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                line.append(row.get(column))
                        .repeat(' ', widths[column] - row.get(column).length() + COLUMN_GAP);
            }
            // println would flush each row.
            output.print(line.toString().stripTrailing() + "\n");
        }
        output.flush();
    }
}
