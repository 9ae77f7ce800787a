package io.crashpoint.report.evidence;

import io.crashpoint.simulator.node.ExceptionText;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * The last lines that the nodes of one run logged, and the first few of each pattern before them. A
 * stall repeats some messages until the run ends, which must not evict the lines about its cause.
 */
public final class LibraryLog {
  private static final int MAX_LINE_COUNT = 20_000;
  private static final int MAX_LINE_LENGTH = 2_000;
  private static final int MAX_EARLIER_COUNT_PER_PATTERN = 8;
  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  /** One line, without its terminator. */
  public record Line(long timeMicros, int node, String text) {}

  private final ArrayDeque<Line> lines = new ArrayDeque<>();
  private final Map<Integer, StringBuilder> partialLines = new HashMap<>();

  /** At most {@link #MAX_LINE_COUNT} lines that precede {@link #lines}. */
  private final List<Line> earlierLines = new ArrayList<>();

  /** A pattern is a node with the text of its line, without numbers. */
  private final Map<String, Integer> earlierCountsByPattern = new HashMap<>();

  /** Whether a node's last evicted message is in {@link #earlierLines}. Its frames follow it. */
  private final Map<Integer, Boolean> retainedByNode = new HashMap<>();

  private long omittedCount;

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
          evictLine(lines.remove());
        }
      } else if (partialLine.length() < MAX_LINE_LENGTH
          && (character == '\t' || !Character.isISOControl(character))) {
        partialLine.append(character);
      }
    }
    return completed;
  }

  private void evictLine(Line line) {
    if (earlierLines.size() == MAX_LINE_COUNT) {
      retainedByNode.clear();
    } else if (!isStackFrame(line)) {
      String pattern = line.node() + " " + NUMBER.matcher(line.text()).replaceAll("");
      int count = earlierCountsByPattern.getOrDefault(pattern, 0);
      retainedByNode.put(line.node(), count < MAX_EARLIER_COUNT_PER_PATTERN);
      earlierCountsByPattern.put(pattern, Math.min(count + 1, MAX_EARLIER_COUNT_PER_PATTERN));
    }
    if (retainedByNode.getOrDefault(line.node(), false)) {
      earlierLines.add(line);
    } else {
      omittedCount++;
    }
  }

  private static boolean isStackFrame(Line line) {
    return line.text().startsWith("\t");
  }

  /** Returns the lines, each with its virtual time in seconds and its node. */
  public List<String> formatLines() {
    List<String> texts = new ArrayList<>();
    earlierLines.forEach(line -> texts.add(formatLine(line)));
    if (omittedCount > 0) {
      texts.add("-- " + omittedCount + " lines are omitted above; the log is complete from here");
    }
    lines.forEach(line -> texts.add(formatLine(line)));
    return texts;
  }

  private static String formatLine(Line line) {
    return String.format(
        Locale.ROOT,
        "%.6f %s %s",
        line.timeMicros() / 1e6,
        NodeSet.formatNode(line.node()),
        line.text());
  }

  /** Returns the last {@code count} lines of {@code node} that are no part of a stack trace. */
  public List<String> listLastLines(int node, int count) {
    List<String> texts =
        lines.stream()
            .filter(line -> line.node() == node && !isStackFrame(line))
            .map(Line::text)
            .toList();
    return texts.subList(Math.max(0, texts.size() - count), texts.size());
  }
}
