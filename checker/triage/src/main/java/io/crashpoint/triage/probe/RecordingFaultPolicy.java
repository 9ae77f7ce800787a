package io.crashpoint.triage.probe;

import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.fault.FaultPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records the faults that another policy chooses, so that a schedule can replay them. */
public final class RecordingFaultPolicy implements FaultPolicy {
  private final FaultPolicy delegate;
  private final Consumer<List<Fault>> listener;
  private final List<Fault> faults = new ArrayList<>();
  private RunPosition position = new RunPosition(0, 0);

  public RecordingFaultPolicy(FaultPolicy delegate) {
    this(delegate, chosenFaults -> {});
  }

  /** {@code listener} receives {@link #getFaults} before each fault takes effect. */
  public RecordingFaultPolicy(FaultPolicy delegate, Consumer<List<Fault>> listener) {
    this.delegate = delegate;
    this.listener = listener;
  }

  @Override
  public @Nullable FaultEffect chooseFault(CrashPoint point) {
    FaultEffect effect = delegate.chooseFault(point);
    if (effect == null || !point.canInject(effect)) {
      return null;
    }
    faults.add(new Fault(point.address(), effect));
    listener.accept(getFaults());
    return effect;
  }

  /** Returns a view of the faults chosen so far, in order. */
  public List<Fault> getFaults() {
    return Collections.unmodifiableList(faults);
  }

  public RunPosition getPosition(int stepIndex) {
    if (position.stepIndex() != stepIndex || position.chosenFaultCount() != faults.size()) {
      position = new RunPosition(stepIndex, faults.size());
    }
    return position;
  }
}
