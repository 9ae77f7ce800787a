package io.crashpoint.scenario.step;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.crashpoint.disk.Loss;
import io.crashpoint.scenario.setting.Durations;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import java.time.Duration;

/**
 * What a fault does.
 *
 * @param loss what a power loss does to unsynced data. After a process kill, or a stop on an I/O
 *     error, {@link Loss#NONE} keeps the bytes of a failed sync readable and any other loss evicts
 *     them
 * @param downtime the time until a crashed or stopped node restarts, or a slow call returns
 * @param peers the other nodes that crash at the same instant; a slow call pauses them for two
 *     thirds of its time
 */
public record FaultEffect(FaultKind kind, Loss loss, Duration downtime, Nodes peers) {
  public static final Duration DEFAULT_DOWNTIME = Duration.ofMillis(20);

  /** The form that ledgers store. */
  record Stored(FaultKind kind, Loss loss, long downtimeMicros, Nodes peers) {}

  public static FaultEffect create(FaultKind kind, Loss loss) {
    return new FaultEffect(kind, loss, DEFAULT_DOWNTIME, Nodes.NONE);
  }

  /** Returns an I/O error. If it fails a sync, half of them leave the discarded bytes readable. */
  public static FaultEffect drawIoError(FaultKind kind, RandomStream random) {
    return create(kind, random.nextBoolean() ? Loss.ALL : Loss.NONE);
  }

  /** Returns a slow call that outlasts an election, and usually causes one. */
  public static FaultEffect drawSlowCall(RandomStream random, Duration electionTimeout) {
    return new FaultEffect(
        FaultKind.SLOW_CALL,
        Loss.ALL,
        electionTimeout.multipliedBy(random.drawBetween(3, 6)),
        random.drawPercent(70) ? Nodes.LEADER : Nodes.NONE);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static FaultEffect decode(Stored stored) {
    return new FaultEffect(
        stored.kind(),
        stored.loss(),
        Durations.fromMicros(stored.downtimeMicros()),
        stored.peers());
  }

  @JsonValue
  Stored encode() {
    return new Stored(kind, loss, downtimeMicros(), peers);
  }

  public long downtimeMicros() {
    return Durations.toMicros(downtime);
  }

  @Override
  public String toString() {
    if (kind == FaultKind.SLOW_CALL) {
      return "slow-call ("
          + ValueType.DURATION.format(downtime)
          + (peers.isEmpty() ? "" : ", pausing " + peers)
          + ")";
    }
    return ValueType.formatName(kind)
        + (kind == FaultKind.POWER_LOSS ? " (loss: " + loss + ")" : "");
  }
}
