package org.nunatak.cli;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Rows of cells, printed in aligned columns. */
final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  /** Adds a row. Control characters become spaces, so that no cell can drive the terminal. */
  void addRow(Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell -> cell.toString().replaceAll("[\\p{Cc}\\s]+", " "))
            .toList());
  }

  /** Returns the table after an empty line, or nothing if it has only headings. */
  String formatRows() {
    if (rows.size() == 1) {
      return "";
    }
    int[] widths = new int[rows.getFirst().size()];
    Arrays.setAll(
        widths,
        column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow());
    StringBuilder text = new StringBuilder("\n");
    for (List<String> row : rows) {
      String line =
          IntStream.range(0, widths.length)
              .mapToObj(column -> Strings.padEnd(row.get(column), widths[column], ' '))
              .collect(Collectors.joining("  "));
      text.append(line.stripTrailing()).append('\n');
    }
    return text.toString();
  }
}
