package io.crashpoint.task;

/**
 * One unit of a campaign's work.
 *
 * @param id unique in its campaign. Tasks with lower ids start first
 * @param input at most a few kilobytes; it names larger data by its artifact hash
 */
public record Task(long id, byte[] input) {
  /** Listed tasks have lower ids, negative ones included. The ids of a series may have gaps. */
  public static final long FIRST_SERIES_ID = 1_000_000_000;
}
