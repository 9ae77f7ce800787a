package io.crashpoint.triage.finding;

import io.crashpoint.sandbox.LibraryCode;
import io.crashpoint.sandbox.coverage.CoverageSite;
import org.jspecify.annotations.Nullable;

/** A line of the library; {@code line} is negative if the class has no line numbers. */
public record CodeLocation(String className, String method, @Nullable String fileName, int line) {
  /** A lambda gets the name of the method that contains it. */
  public static CodeLocation convertFrame(StackTraceElement frame) {
    return new CodeLocation(
        frame.getClassName(),
        frame.getMethodName().replaceFirst("^lambda\\$(.*)\\$[0-9]+$", "$1"),
        frame.getFileName(),
        frame.getLineNumber());
  }

  public static CodeLocation convertSite(CoverageSite site) {
    String fileName = LibraryCode.getTopLevelName(site.className().replace('.', '/')) + ".java";
    return convertFrame(
        new StackTraceElement(site.className(), site.methodName(), fileName, site.line()));
  }

  /** Returns "Class.method", without the numbers that a compiler gives to anonymous classes. */
  public String formatMethod() {
    return className.substring(className.lastIndexOf('.') + 1).replaceAll("\\$[0-9]+", "")
        + "."
        + method;
  }

  /** Returns the name that {@code LibraryCode} gives to the method. */
  public String formatTopLevelMethod() {
    return getTopLevelName() + "." + method;
  }

  /** Returns the simple name of the top-level class. */
  public String getTopLevelName() {
    return className.replaceAll(".*\\.|\\$.*", "");
  }

  /** Returns a frame such as "Log.append(Log.java:12)", which IDEs turn into a link. */
  public String formatFrame() {
    return formatMethod() + "(" + fileName + ":" + line + ")";
  }
}
