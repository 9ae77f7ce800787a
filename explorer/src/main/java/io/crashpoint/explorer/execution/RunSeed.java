package io.crashpoint.explorer.execution;

import io.crashpoint.scenario.seed.Schedule;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The seed of a run in progress, with the faults chosen so far. It replays a run that never returns
 * a result. Any thread may read it.
 */
public final class RunSeed {
  private final Function<Schedule, String> formatter;
  private final Consumer<String> listener;
  private volatile String seed = "";

  /** {@code listener} receives the seed of {@code schedule}, and every later one. */
  RunSeed(Schedule schedule, Function<Schedule, String> formatter, Consumer<String> listener) {
    this.formatter = formatter;
    this.listener = listener;
    setSchedule(schedule);
  }

  void setSchedule(Schedule schedule) {
    seed = formatter.apply(schedule);
    listener.accept(seed);
  }

  String getSeed() {
    return seed;
  }
}
