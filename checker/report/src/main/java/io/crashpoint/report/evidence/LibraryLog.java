package io.crashpoint.report.evidence;

import io.crashpoint.simulator.node.ExceptionText;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The last lines that the nodes of one run logged. */
public final class LibraryLog {
  private static final int MAX_LINE_COUNT = 20_000;
  private static final int MAX_LINE_LENGTH = 2_000;

  /** One line, without its terminator. */
  public record Line(long timeMicros, int node, String text) {}

  private final ArrayDeque<Line> lines = new ArrayDeque<>();
  private final Map<Integer, StringBuilder> partialLines = new HashMap<>();

  /** {@code text} may hold any part of any number of lines. Returns those that it completes. */
  public List<Line> appendText(long timeMicros, int node, String text) {
    List<Line> completed = new ArrayList<>();
    StringBuilder partialLine = partialLines.computeIfAbsent(node, unused -> new StringBuilder());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n') {
        // MAX_LINE_LENGTH may split a surrogate pair.
        lines.add(new Line(timeMicros, node, ExceptionText.sanitizeText(partialLine.toString())));
        completed.add(lines.getLast());
        partialLine.setLength(0);
        if (lines.size() > MAX_LINE_COUNT) {
          lines.remove();
        }
      } else if (partialLine.length() < MAX_LINE_LENGTH
          && (character == '\t' || !Character.isISOControl(character))) {
        partialLine.append(character);
      }
    }
    return completed;
  }

  /** Returns the lines, each with its virtual time in seconds and its node. */
  public List<String> formatLines() {
    return lines.stream()
        .map(
            line ->
                String.format(
                    Locale.ROOT,
                    "%.6f %s %s",
                    line.timeMicros() / 1e6,
                    NodeSet.formatNode(line.node()),
                    line.text()))
        .toList();
  }

  /** Returns the last {@code count} lines of {@code node} that are no part of a stack trace. */
  public List<String> listLastLines(int node, int count) {
    List<String> texts =
        lines.stream()
            .filter(line -> line.node() == node && !line.text().startsWith("\t"))
            .map(Line::text)
            .toList();
    return texts.subList(Math.max(0, texts.size() - count), texts.size());
  }
}
