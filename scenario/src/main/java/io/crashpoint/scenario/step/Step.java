package io.crashpoint.scenario.step;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;

/**
 * One step of a scenario.
 *
 * @param arguments a value for each of the action's parameters, in their order
 */
public record Step(Action action, List<Long> arguments) {
  /**
   * Returns a step whose first parameters have {@code leadingArguments}, and the rest their
   * defaults.
   */
  public static Step create(Action action, long... leadingArguments) {
    List<Parameter> parameters = action.getParameters();
    List<Long> arguments = new ArrayList<>(parameters.size());
    for (int index = 0; index < parameters.size(); index++) {
      arguments.add(
          index < leadingArguments.length
              ? leadingArguments[index]
              : parameters.get(index).getDefaultValue());
    }
    return new Step(action, Collections.unmodifiableList(arguments));
  }

  /** Returns a crash step with {@code effect}. */
  public static Step createCrash(long nodes, FaultEffect effect) {
    return create(
        Action.CRASH,
        nodes,
        effect.kind().ordinal(),
        ValueType.DiskLoss.encode(effect.loss()),
        effect.downtimeMicros(),
        effect.peers());
  }

  public long getArgument(Parameter parameter) {
    return arguments.get(action.getParameters().indexOf(parameter));
  }

  public Step withArgument(Parameter parameter, long value) {
    List<Long> changed = new ArrayList<>(arguments);
    changed.set(action.getParameters().indexOf(parameter), value);
    return new Step(action, Collections.unmodifiableList(changed));
  }

  /** Returns whether this step injects its fault at a later storage call. */
  public boolean isArmedFault() {
    return action == Action.CRASH && getArgument(Parameter.AT_CALL) > 0;
  }

  /** Returns whether a run in which this step injects no fault is inconclusive. */
  public boolean isFaultRequired() {
    int index = action.getParameters().indexOf(Parameter.OPTIONAL);
    return index >= 0 && arguments.get(index) == 0;
  }

  /** Returns this step with its fault, if it has one, marked as optional. */
  public Step withOptionalFault() {
    return isFaultRequired() ? withArgument(Parameter.OPTIONAL, 1) : this;
  }

  /** Returns the effect of a crash step. */
  public FaultEffect getFaultEffect() {
    return new FaultEffect(
        FaultKind.values()[(int) getArgument(Parameter.KIND)],
        ValueType.DiskLoss.decode(getArgument(Parameter.LOSS)),
        getArgument(Parameter.DOWNTIME),
        getArgument(Parameter.PEERS));
  }

  /** Returns the step as a configuration file holds it, without default arguments. */
  @Override
  public String toString() {
    List<Parameter> parameters = action.getParameters();
    if (parameters.isEmpty()) {
      return action.getKey();
    }
    List<Parameter> shown =
        parameters.stream()
            .filter(
                parameter ->
                    parameter == parameters.get(0)
                        || getArgument(parameter) != parameter.getDefaultValue())
            .toList();
    if (shown.size() == 1) {
      return action.getKey() + ": " + formatArgument(shown.get(0));
    }
    return shown.stream()
        .map(parameter -> parameter.getKey() + ": " + formatArgument(parameter))
        .collect(Collectors.joining(", ", action.getKey() + ": {", "}"));
  }

  /** Returns the YAML form of an argument. */
  public String formatArgument(Parameter parameter) {
    String text = parameter.getType().format(getArgument(parameter));
    if (text.contains(":")) {
      return '"' + text + '"';
    }
    return text.contains(",") ? "[" + text.replace(",", ", ") + "]" : text;
  }
}
