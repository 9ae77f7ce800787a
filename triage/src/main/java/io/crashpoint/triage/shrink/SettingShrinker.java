package io.crashpoint.triage.shrink;

import io.crashpoint.disk.DiskModel;
import io.crashpoint.scenario.seed.Reduction;
import io.crashpoint.scenario.step.Setting;
import io.crashpoint.scenario.step.Settings;
import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Simplifies the settings of a violating run, and removes its thread switches. */
final class SettingShrinker {
  /** Bounds the length of a seed. */
  private static final int MAX_KEPT_SWITCH_COUNT = 256;

  private static final List<Setting<?>> SNAPSHOT_SIZES =
      List.of(Setting.SNAPSHOT_BYTES, Setting.SNAPSHOT_CHUNK_BYTES);

  private final ShrinkState state;

  SettingShrinker(ShrinkState state) {
    this.state = state;
  }

  boolean hasLargeSnapshots() {
    return !SNAPSHOT_SIZES.stream().allMatch(this::isSimplest);
  }

  void shrinkSnapshots() {
    if (hasLargeSnapshots()) {
      trySettings(SNAPSHOT_SIZES, List.of());
    }
  }

  void simplifyDiskModel() {
    DiskModel model = state.getScenario().settings().getDiskModel();
    if (model != DiskModel.PROCESS && model != Settings.SIMPLEST.getDiskModel()) {
      trySettings(List.of(Setting.DISK_MODEL), List.of());
    }
  }

  /** Removes all thread switches, or else groups of those with equal {@code idFunction}. */
  void removeSwitches(Function<ThreadSwitch, Integer> idFunction) {
    Supplier<List<Integer>> ids =
        () ->
            state.getBest().outcome().statistics().getThreadSwitches().stream()
                .map(idFunction)
                .distinct()
                .toList();
    if (ids.get().isEmpty() || trySettings(List.of(Setting.PREEMPTION), List.of())) {
      return;
    }
    Chunks.removeChunks(
        ids,
        kept -> {
          if (!kept.isEmpty() && kept.size() <= MAX_KEPT_SWITCH_COUNT) {
            state.tryEdit(state.getReduction().withKeptSwitches(kept), state.getFaults());
          }
        });
  }

  void simplifySettings() {
    Chunks.applyChunks(listSimplifiableSettings(), settings -> trySettings(settings, List.of()));
    Chunks.applyChunks(
        IntStream.range(0, Math.min(Long.SIZE, state.getScenario().library().size()))
            .boxed()
            .filter(index -> !state.getReduction().simplifiedLibrary().contains(index))
            .toList(),
        indexes -> trySettings(List.of(), indexes));
  }

  private List<Setting<?>> listSimplifiableSettings() {
    List<Setting<?>> differing = new ArrayList<>();
    for (Setting<?> setting : Setting.listSettings()) {
      // Steps name nodes, so the cluster keeps its size; timing and a milder disk model stay as
      // configured.
      boolean fixed =
          setting.isGeneratorInput()
              || List.of(
                      Setting.VOTERS,
                      Setting.SPARES,
                      Setting.KEPT_SWITCHES,
                      Setting.ELECTION_TIMEOUT,
                      Setting.HEARTBEAT_INTERVAL,
                      Setting.SNAPSHOT_CHUNK_BYTES)
                  .contains(setting)
              || (setting == Setting.DISK_MODEL
                  && state.getScenario().settings().getDiskModel() == DiskModel.PROCESS);
      if (!fixed && !isSimplest(setting)) {
        differing.add(setting);
      }
    }
    return differing;
  }

  private boolean isSimplest(Setting<?> setting) {
    return state
        .getScenario()
        .settings()
        .getValue(setting)
        .equals(Settings.SIMPLEST.getValue(setting));
  }

  private boolean trySettings(List<Setting<?>> settings, List<Integer> library) {
    Reduction reduction = state.getReduction();
    Reduction changed = reduction.withSimplified(settings, library);
    return !changed.equals(reduction) && state.tryEdit(changed, state.getFaults());
  }
}
