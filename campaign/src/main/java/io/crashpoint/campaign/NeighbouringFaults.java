package io.crashpoint.campaign;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.disk.Loss;
import io.crashpoint.disk.device.DiskState;
import io.crashpoint.explorer.execution.RunExecutor;
import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.FaultEffect;
import io.crashpoint.scenario.step.FaultKind;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.simulator.Simulation;
import io.crashpoint.simulator.fault.CrashPoint;
import io.crashpoint.simulator.recording.RunListener;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the faults near a finding's last one, which an edit of the library may have moved. */
final class NeighbouringFaults {
  private static final int MAX_LOSS_COUNT = 6;

  private record Point(CallAddress address, DiskState disk) {}

  private NeighbouringFaults() {}

  /**
   * Returns {@code recorded} with its last fault moved by up to {@code distance} calls that change
   * the disk.
   */
  static List<Schedule> listSchedules(RunExecutor executor, Schedule recorded, int distance) {
    if (recorded.faults().isEmpty()) {
      return List.of();
    }
    Fault last = recorded.faults().get(recorded.faults().size() - 1);
    Schedule base = recorded.withFaults(recorded.faults().subList(0, recorded.faults().size() - 1));
    Scenario scenario = executor.getScenarioFactory().createScenario(base);
    List<Point> points = new ArrayList<>();
    Simulation.runScenario(
        executor.getTarget(),
        scenario,
        new RunListener() {
          @Override
          public void onCrashPoint(CrashPoint point) {
            CallAddress address = point.address();
            if (address.node() == last.address().node()
                && (address.call().isMutation() || address.isSameSite(last.address()))) {
              points.add(new Point(address, point.disk().captureState()));
            }
          }
        });
    int nearest =
        IntStream.range(0, points.size())
            .boxed()
            .min(
                Comparator.comparingLong(
                    index -> measureDistance(points.get(index).address(), last.address())))
            .orElse(0);
    List<Schedule> neighbours = new ArrayList<>();
    for (Point point :
        points.subList(
            Math.max(0, nearest - distance), Math.min(points.size(), nearest + distance + 1))) {
      for (FaultEffect effect :
          listEffects(point, last.effect(), scenario.settings().getDiskModel())) {
        neighbours.add(base.withFault(new Fault(point.address(), effect), null));
      }
    }
    return neighbours;
  }

  /**
   * A loss names files and writes by position, so a power loss is also tried with the disk's own
   * classes.
   */
  private static List<FaultEffect> listEffects(Point point, FaultEffect effect, DiskModel model) {
    Stream<Loss> losses =
        effect.kind() == FaultKind.POWER_LOSS
            ? point.disk().listLosses(model).stream().limit(MAX_LOSS_COUNT)
            : Stream.of();
    return Stream.concat(Stream.of(effect.loss()), losses)
        .distinct()
        .map(loss -> new FaultEffect(effect.kind(), loss, effect.downtime(), effect.peers()))
        .toList();
  }

  /** Compares incarnation, phase, role, call kind and occurrence, in that order of importance. */
  private static long measureDistance(CallAddress address, CallAddress expected) {
    return (address.incarnation() == expected.incarnation() ? 0 : 1L << 35)
        + (address.phase() == expected.phase() ? 0 : 1L << 34)
        + (CallAddress.hashRole(address.role()) == CallAddress.hashRole(expected.role())
            ? 0
            : 1L << 33)
        + (address.call() == expected.call() ? 0 : 1L << 32)
        + Math.abs(address.occurrence() - expected.occurrence());
  }
}
