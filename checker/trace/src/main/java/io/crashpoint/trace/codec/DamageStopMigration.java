package io.crashpoint.trace.codec;

import io.crashpoint.trace.Event;
import java.util.regex.Pattern;

/**
 * Migrates a stop on a damaged or missing file that {@code crashpoint server} recorded through
 * release 0.3.0. Its kind was {@code stopped}, and its reason the exception's class and message.
 */
final class DamageStopMigration {
  private static final Pattern DAMAGE_REASON =
      Pattern.compile(
          "io\\.crashpoint\\.raft\\.internal\\.storage\\.CorruptStorageException: .*"
              + "|java\\.io\\.EOFException: [0-9]+ bytes are missing at offset [0-9]+"
              + "|java\\.nio\\.file\\.\\w+Exception: (.*/)?[A-Z]/(hard-state|log|snapshot)\\b.*",
          Pattern.DOTALL);

  /** Only the simulator adds a frame. It knows its faults, so any other damage is a bug. */
  private static final Pattern STACK_FRAME = Pattern.compile(" at \\S+\\(\\w+\\.java:[0-9]+\\)");

  private DamageStopMigration() {}

  static TraceRecord migrateRecord(TraceRecord record) {
    if (record.step() == TraceRecord.NO_STEP
        && record.event() instanceof Event.Failed failed
        && failed.kind() == Event.FailureKind.STOPPED
        && !failed.faultInjected()
        && DAMAGE_REASON.matcher(failed.reason()).matches()
        && !STACK_FRAME.matcher(failed.reason()).find()) {
      var damage = new Event.Failed(Event.FailureKind.DAMAGE_DETECTED, failed.reason(), false);
      return new TraceRecord(
          record.node(), record.incarnation(), record.sequence(), record.step(), damage);
    }
    return record;
  }
}
