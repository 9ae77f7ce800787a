package io.crashpoint.report.terminal;

import io.crashpoint.explorer.plan.SweepRow;
import io.crashpoint.report.Formats;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The table of a sweep: what the crashed node recovered, by the storage call of its crash. */
public final class SweepTable {
  private SweepTable() {}

  /** Returns the rows of each profile, in the order of their first runs. */
  public static Map<String, List<SweepRow>> groupRows(List<SweepRow> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(SweepRow::profile, LinkedHashMap::new, Collectors.toList()));
  }

  /** Returns the cells of {@code rows}, after a row of headers. */
  public static List<List<String>> createCells(List<SweepRow> rows) {
    long nodes =
        rows.stream()
            .mapToLong(row -> NodeSet.createSingleton(row.address().node()))
            .reduce(0, (first, second) -> first | second);
    boolean oneNode = Long.bitCount(nodes) == 1;
    String owner = oneNode ? NodeSet.formatNodes(nodes) + "'s " : "";
    List<List<String>> cells = new ArrayList<>();
    cells.add(
        List.of(
            "crash point",
            "runs",
            owner + "data",
            owner + "voters",
            "history",
            "recovered voters",
            "violations"));
    for (SweepRow row : rows) {
      CallAddress address = row.address();
      cells.add(
          List.of(
              (oneNode ? "" : NodeSet.formatNode(address.node()) + " ") + address.formatCall(),
              Formats.formatNumber(row.runCount()),
              ValueType.formatName(row.data()),
              ValueType.formatName(row.voters()),
              row.histories().size() > 1 ? "old or new" : String.join("", row.histories()),
              String.join(" or ", row.configurations()),
              Formats.formatNumber(row.violationCount())));
    }
    return cells;
  }

  static String formatTable(List<SweepRow> rows) {
    List<List<String>> cells = createCells(rows);
    int[] widths =
        IntStream.range(0, cells.get(0).size())
            .map(column -> cells.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .toArray();
    StringBuilder text = new StringBuilder();
    for (List<String> row : cells) {
      for (int column = 0; column < widths.length; column++) {
        String padding = " ".repeat(widths[column] - row.get(column).length());
        boolean numeric = column == 1 || column == widths.length - 1;
        text.append("  ").append(numeric ? padding + row.get(column) : row.get(column) + padding);
      }
      text.append('\n');
    }
    return text.toString();
  }
}
