package io.crashpoint.report.evidence;

/**
 * One stack frame in the library.
 *
 * @param frame such as "Log.append(Log.java:12)", which IDEs turn into a link
 * @param code the text of that line; empty if the library has no sources
 */
public record SourceLine(String frame, String code) {}
