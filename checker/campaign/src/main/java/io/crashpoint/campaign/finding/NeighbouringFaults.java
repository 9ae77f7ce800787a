package io.crashpoint.campaign.finding;

import io.crashpoint.scenario.seed.Schedule;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Lists the faults near a finding's last one, which an edit of the library may have moved. */
final class NeighbouringFaults {
  private NeighbouringFaults() {}

  /**
   * Returns the schedule of {@code scenario} with its last fault moved by up to {@code distance}
   * calls that change the disk.
   */
  static List<Schedule> listSchedules(RecordedScenario scenario, int distance) {
    Schedule recorded = scenario.getSchedule();
    if (recorded.faults().isEmpty()) {
      return List.of();
    }
    Fault last = recorded.faults().get(recorded.faults().size() - 1);
    Schedule base = recorded.withFaults(recorded.faults().subList(0, recorded.faults().size() - 1));
    List<RecordedScenario.Point> points =
        scenario.listPoints(scenario.createScenario(base), last.address()).stream()
            .filter(
                point ->
                    point.address().call().isMutation()
                        || point.address().isSameSite(last.address()))
            .toList();
    int nearest =
        IntStream.range(0, points.size())
            .boxed()
            .min(
                Comparator.comparingLong(
                    index -> measureDistance(points.get(index).address(), last.address())))
            .orElse(0);
    return points
        .subList(Math.max(0, nearest - distance), Math.min(points.size(), nearest + distance + 1))
        .stream()
        .flatMap(point -> point.listFaults(last.effect()).stream())
        .map(fault -> base.withFault(fault, null))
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
