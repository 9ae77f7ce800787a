package io.crashpoint.scenario.config;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.setting.FaultKind;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Parameter;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.PhaseFilter;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/** Reads the steps and addressed faults of a scripted scenario. */
final class StepReader {
  /** The keys of an addressed fault, other than those of its effect. */
  private static final List<String> FAULT_KEYS =
      List.of(
          "node", "incarnation", "phase", "role", "call", "occurrence", Parameter.OPTIONAL.key());

  static final List<Parameter<?>> EFFECT_PARAMETERS =
      List.of(Parameter.KIND, Parameter.LOSS, Parameter.DOWNTIME, Parameter.PEERS);
  static final Parameter<Groups> STEP_GROUP = new Parameter<>("group", Groups.TYPE, Groups.FIRST);

  private static final ValueType<Long> POSITIVE = ValueType.createInteger(1, Integer.MAX_VALUE);

  /** The nodes that exist in every scenario of the profile. */
  private final Nodes existingNodes;

  StepReader(long nodeCount) {
    existingNodes = Nodes.createRange((int) nodeCount);
  }

  /** Returns whether the key {@code group} may select the groups of one {@code action}. */
  static boolean acceptsGroupKey(Action action) {
    return !action.getParameters().contains(Parameter.GROUP) && action != Action.SELECT_GROUPS;
  }

  /** Surrounds each step that has the key {@code group} with the selections that it stands for. */
  List<Step> readSteps(List<YamlValue> elements) {
    List<Step> steps = new ArrayList<>();
    Groups defaultGroups = Groups.FIRST;
    Groups selected = Groups.FIRST;
    for (YamlValue element : elements) {
      Map<Parameter<?>, Object> arguments = new HashMap<>();
      Step step = readStep(element, arguments);
      Groups groups = (Groups) arguments.getOrDefault(STEP_GROUP, defaultGroups);
      if (step instanceof Step.SelectGroups select) {
        defaultGroups = select.groups();
        groups = defaultGroups;
      } else if (!groups.equals(selected)) {
        steps.add(new Step.SelectGroups(groups));
      }
      selected = groups;
      steps.add(step);
    }
    return steps;
  }

  /** Reads {@code action}, {@code action: value} or {@code action: {parameter: value}}. */
  private Step readStep(YamlValue element, Map<Parameter<?>, Object> arguments) {
    if (!element.isMapping()) {
      return findAction(
              new YamlValue(
                  element.fileName(),
                  element.line(),
                  YamlValue.normalizeKey(element.getText()),
                  element.node()))
          .createStep(Map.of());
    }
    List<YamlValue> entries = element.getEntries("");
    if (entries.size() != 1) {
      throw element.createError("expected one action in a step, but found " + entries.size());
    }
    YamlValue entry = entries.get(0);
    Action action = findAction(entry);
    List<Parameter<?>> parameters = action.getParameters();
    if (parameters.isEmpty() && !entry.isNull()) {
      throw entry.createError("takes no value; write '- " + entry.key() + "'");
    }
    // In release 0.4.0, fill had no parameter.
    if (entry.isMapping() || parameters.isEmpty() || (action == Action.FILL && entry.isNull())) {
      List<Parameter<?>> accepted = new ArrayList<>(parameters);
      if (acceptsGroupKey(action)) {
        accepted.add(STEP_GROUP);
      }
      entry
          .getEntries("")
          .forEach(argument -> readArgument(arguments, accepted, argument, List.of()));
    } else {
      arguments.put(parameters.get(0), readValue(entry, parameters.get(0).type()));
    }
    Step step = action.createStep(arguments);
    if (step instanceof Step.Crash crash
        && !crash.isArmedFault()
        && (!crash.kind().isCrash() || crash.phase() != PhaseFilter.ANY)) {
      throw entry.createError("an I/O error, a slow call or a phase needs at_call");
    }
    if (step instanceof Step.InterruptTool fault && fault.kind() == FaultKind.SLOW_CALL) {
      throw entry.createError("expected a crash or an I/O error as kind");
    }
    if (step instanceof Step.ChangeVoters change
        && (change.to().all()
            || change.without().all()
            || change.to().minus(change.without()).isEmpty())) {
      throw entry.createError("expected the names of the new voters");
    }
    if (step instanceof Step.MoveReplica move
        && (move.from().all() || move.from().isEmpty() || !isNamedOnly(move.to()))) {
      throw entry.createError("expected a node or leader as from, and the name of a node as to");
    }
    return step;
  }

  Fault readFault(YamlValue element) {
    Map<String, YamlValue> address = new HashMap<>();
    Map<Parameter<?>, Object> effect = new HashMap<>();
    for (YamlValue entry : element.getEntries("")) {
      if (FAULT_KEYS.contains(entry.key())) {
        address.put(entry.key(), entry);
      } else {
        readArgument(effect, EFFECT_PARAMETERS, entry, FAULT_KEYS);
      }
    }
    Function<String, YamlValue> require =
        key ->
            Optional.ofNullable(address.get(key))
                .orElseThrow(() -> element.createError("missing key " + key));
    ToIntFunction<String> readPositive =
        key -> address.containsKey(key) ? require.apply(key).getValue(POSITIVE).intValue() : 1;
    Nodes node = readValue(require.apply("node"), ValueType.NODES);
    if (!isNamedOnly(node) || node.countNamed() != 1) {
      throw require.apply("node").createError("expected the name of one node");
    }
    String role = require.apply("role").getText();
    if (role.startsWith("#") && !role.matches("#[0-9a-f]{1,4}")) {
      throw require
          .apply("role")
          .createError("expected a file role, or # and up to 4 hexadecimal digits");
    }
    return new Fault(
        new CallAddress(
            Long.numberOfTrailingZeros(node.named()),
            readPositive.applyAsInt("incarnation"),
            require.apply("phase").getValue(ValueType.createEnum(Phase.values())),
            role,
            require.apply("call").getValue(ValueType.createEnum(CallKind.values())),
            readPositive.applyAsInt("occurrence")),
        ((Step.Crash) Action.CRASH.createStep(effect)).getEffect());
  }

  /** Returns whether a run need not reach the addressed fault {@code element}. */
  static boolean isOptionalFault(YamlValue element) {
    return element.getEntries("").stream()
        .anyMatch(
            entry ->
                entry.key().equals(Parameter.OPTIONAL.key())
                    && entry.getValue(Parameter.OPTIONAL.type()));
  }

  private static boolean isNamedOnly(Nodes nodes) {
    return !nodes.isEmpty() && !nodes.leader() && !nodes.all();
  }

  private void readArgument(
      Map<Parameter<?>, Object> arguments,
      List<Parameter<?>> parameters,
      YamlValue argument,
      List<String> otherKeys) {
    Parameter<?> parameter =
        parameters.stream()
            .filter(candidate -> candidate.key().equals(argument.key()))
            .findFirst()
            .orElseThrow(
                () ->
                    argument.createUnknownKeyError(
                        Stream.concat(
                            otherKeys.stream(), parameters.stream().map(Parameter::key))));
    arguments.put(parameter, readValue(argument, parameter.type()));
  }

  private <T> T readValue(YamlValue value, ValueType<T> type) {
    T result = value.getValue(type);
    if (result instanceof Nodes nodes && nodes.minus(existingNodes).countNamed() > 0) {
      throw value.createError(
          "no node "
              + NodeSet.formatNodes(nodes.minus(existingNodes).named())
              + "; cluster.voters and cluster.spares give "
              + existingNodes);
    }
    return result;
  }

  private static Action findAction(YamlValue entry) {
    return Arrays.stream(Action.values())
        .filter(action -> action.getKey().equals(entry.key()))
        .findFirst()
        .orElseThrow(
            () -> entry.createUnknownKeyError(Arrays.stream(Action.values()).map(Action::getKey)));
  }
}
