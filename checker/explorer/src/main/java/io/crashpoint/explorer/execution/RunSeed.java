package io.crashpoint.explorer.execution;

import io.crashpoint.explorer.probe.ProbedCrash;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.Fault;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The seed of a run in progress, with the faults chosen so far and the crash being probed. It
 * replays a run that never returns a result. Any thread may read it.
 */
public final class RunSeed {
  private final Function<Schedule, String> formatter;
  private final Consumer<String> listener;
  private final AtomicBoolean progressed = new AtomicBoolean();
  private Schedule planned;
  private List<Fault> chosenFaults = List.of();
  private @Nullable ProbedCrash probedCrash;
  private String publishedSeed = "";
  private boolean abandoned;

  /** {@code listener} receives the seed of {@code schedule}, and every later published one. */
  RunSeed(Schedule schedule, Function<Schedule, String> formatter, Consumer<String> listener) {
    this.formatter = formatter;
    this.listener = listener;
    planned = schedule;
    publishSeed();
  }

  synchronized void setSchedule(Schedule schedule) {
    planned = schedule;
    setChosenFaults(List.of());
  }

  synchronized void setChosenFaults(List<Fault> faults) {
    chosenFaults = List.copyOf(faults);
    publishSeed();
  }

  synchronized void startProbe(ProbedCrash crash) {
    probedCrash = crash;
    publishSeed();
    recordProgress();
  }

  /** Called at each storage call of the run, and at each probe. */
  void recordProgress() {
    progressed.lazySet(true);
  }

  /** Returns whether the run has made progress since the last call. */
  boolean takeProgress() {
    return progressed.getAndSet(false);
  }

  synchronized void finishProbes() {
    probedCrash = null;
    publishSeed();
  }

  /** Returns the seed of a blocked run, and publishes no later one if its thread resumes. */
  synchronized String abandonRun() {
    abandoned = true;
    return getSeed();
  }

  /** Passes the seed to the listener if it has changed. */
  private void publishSeed() {
    String seed = getSeed();
    if (!abandoned && !seed.equals(publishedSeed)) {
      listener.accept(seed);
      publishedSeed = seed;
    }
  }

  synchronized String getSeed() {
    return formatter.apply(
        probedCrash == null
            ? planned.withAddedFaults(chosenFaults)
            : probedCrash.createSchedule(planned, chosenFaults));
  }
}
