package io.crashpoint.scenario.step;

import io.crashpoint.disk.Loss;

/**
 * What a fault does.
 *
 * @param loss what a power loss does to unsynced data
 * @param downtimeMicros the time until a crashed or stopped node restarts, or a slow call returns
 * @param peers the {@link NodeSet} or selector of other nodes that crash at the same instant; a
 *     slow call pauses them for two thirds of its time
 */
public record FaultEffect(FaultKind kind, Loss loss, long downtimeMicros, long peers) {
  public static final long DEFAULT_DOWNTIME_MICROS = 20 * ValueType.MILLISECOND;

  public static FaultEffect create(FaultKind kind, Loss loss) {
    return new FaultEffect(kind, loss, DEFAULT_DOWNTIME_MICROS, 0);
  }

  /** Returns a slow call that outlasts an election, and usually causes one. */
  public static FaultEffect drawSlowCall(RandomStream random, long electionTimeoutMicros) {
    return new FaultEffect(
        FaultKind.SLOW_CALL,
        Loss.ALL,
        random.drawBetween(3, 6) * electionTimeoutMicros,
        random.drawPercent(70) ? ValueType.Nodes.LEADER : 0);
  }

  @Override
  public String toString() {
    if (kind == FaultKind.SLOW_CALL) {
      return "slow-call ("
          + ValueType.DURATION.format(downtimeMicros)
          + (peers == 0 ? "" : ", pausing " + new ValueType.Nodes().format(peers))
          + ")";
    }
    return ValueType.formatName(kind)
        + (kind == FaultKind.POWER_LOSS ? " (loss: " + loss + ")" : "");
  }
}
