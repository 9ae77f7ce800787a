package io.crashpoint.target.workload;

/** What a client does with a command whose result does not arrive. */
public enum RetryPolicy {
  /** It sends its next request. The command may take effect at any later time, or never. */
  NEVER,

  /** It sends the same bytes until a result arrives. Each copy may take effect. */
  AT_LEAST_ONCE,

  /**
   * Like {@link #AT_LEAST_ONCE}, but only the first copy in the log may change the state's digest,
   * and the client must receive the result of that copy.
   */
  EXACTLY_ONCE
}
