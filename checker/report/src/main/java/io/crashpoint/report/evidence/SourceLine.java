package io.crashpoint.report.evidence;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One stack frame in the library.
 *
 * @param frame such as "Log.append(Log.java:12)", which IDEs turn into a link
 * @param code the text of that line; empty if the library has no sources
 */
public record SourceLine(String frame, String code) {
  /**
   * Joins the innermost frame, and the outermost one of each further class, up to {@code maxCount}.
   */
  public static String formatCallers(List<SourceLine> frames, int maxCount) {
    Map<String, String> framesByClass = new LinkedHashMap<>();
    frames.stream()
        .skip(1)
        .forEach(line -> framesByClass.put(line.frame.replaceFirst("[.$].*", ""), line.frame));
    return Stream.concat(
            frames.stream().limit(1).map(SourceLine::frame), framesByClass.values().stream())
        .limit(maxCount)
        .collect(Collectors.joining(" < "));
  }
}
