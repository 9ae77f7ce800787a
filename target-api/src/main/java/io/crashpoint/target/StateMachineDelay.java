package io.crashpoint.target;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * A setting for adapters with simulated threads. An application needs time to write or load its
 * state, while the library's other threads go on. The checker's state machine needs none.
 */
public final class StateMachineDelay {
  /** The setting's name in {@link Target#getSettingChoices}. */
  public static final String SETTING = "snapshot_delay_percent";

  /** The time to write or load a snapshot, in percent of the election timeout. */
  public static final List<String> CHOICES = List.of("0", "0", "10", "50");

  private StateMachineDelay() {}

  /** Returns the time for which the thread that writes or loads a snapshot should park. */
  public static long getDelayNanos(NodeSettings settings) {
    return TimeUnit.MILLISECONDS.toNanos(settings.electionTimeoutMillis())
        * settings.getLibraryInteger(SETTING, 0)
        / 100;
  }
}
