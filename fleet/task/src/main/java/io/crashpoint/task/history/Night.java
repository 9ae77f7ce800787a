package io.crashpoint.task.history;

/**
 * One campaign of a {@link History}.
 *
 * @param number counts the campaigns of that history from 1; 0 for one of another history
 * @param date its start in UTC as YYYY-MM-DD; empty if its release recorded none
 * @param build the build id of its target
 */
public record Night(long number, String date, String build, long runCount) {
  public String formatDate() {
    return date.isEmpty() ? "an unknown date" : date;
  }
}
