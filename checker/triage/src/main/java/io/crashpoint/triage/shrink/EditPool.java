package io.crashpoint.triage.shrink;

import io.crashpoint.simulator.node.ThreadSwitch;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The edits that {@code trial} allows, by category. */
record EditPool(Trial trial, Map<Category, List<Edit>> editsByCategory) {
  /** The size of a run grows by this with the natural logarithm of its switch count. */
  private static final double SWITCH_WEIGHT = 4;

  enum Category {
    STEPS_AND_FAULTS,
    DETAILS,
    SWITCHES_BY_METHOD,
    SINGLE_SWITCHES
  }

  static EditPool create(Trial trial, Map<String, List<String>> libraryChoices) {
    List<Edit> edits = EditGenerator.listEdits(trial, libraryChoices);
    Map<Category, List<Edit>> editsByCategory = new EnumMap<>(Category.class);
    editsByCategory.put(
        Category.STEPS_AND_FAULTS, edits.stream().filter(edit -> edit.value() >= 1).toList());
    editsByCategory.put(Category.DETAILS, edits.stream().filter(edit -> edit.value() < 1).toList());
    editsByCategory.put(
        Category.SWITCHES_BY_METHOD, SwitchEdits.listEdits(trial, ThreadSwitch::methodId));
    editsByCategory.put(Category.SINGLE_SWITCHES, SwitchEdits.listEdits(trial, ThreadSwitch::id));
    return new EditPool(trial, editsByCategory);
  }

  List<Edit> listEdits(Category category) {
    return editsByCategory.getOrDefault(category, List.of());
  }

  Stream<Edit> streamEdits() {
    return editsByCategory.values().stream().flatMap(List::stream);
  }

  double measureSize() {
    return streamEdits()
            .filter(edit -> edit.kind() != Edit.Kind.SWITCHES)
            .mapToDouble(Edit::value)
            .sum()
        + trial.scenario().steps().size()
        + trial.scenario().faults().size()
        + SWITCH_WEIGHT * Math.log1p(trial.outcome().statistics().getThreadSwitches().size());
  }

  /** Estimates what {@code groupSize} edits of {@code category} take off {@link #measureSize}. */
  double estimateGain(Category category, int groupSize) {
    return switch (category) {
      case STEPS_AND_FAULTS -> 2 * groupSize;
      case DETAILS -> 0.3 * groupSize;
      case SWITCHES_BY_METHOD, SINGLE_SWITCHES ->
          -SWITCH_WEIGHT * Math.log1p(-groupSize / (1.0 + listEdits(category).size()));
    };
  }
}
