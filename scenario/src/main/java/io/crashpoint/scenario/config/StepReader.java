package io.crashpoint.scenario.config;

import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Parameter;
import io.crashpoint.scenario.step.Phase;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.scenario.step.ValueType;
import io.crashpoint.trace.NodeSet;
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
  private static final List<String> ADDRESS_KEYS =
      List.of("node", "incarnation", "phase", "role", "call", "occurrence");
  static final List<Parameter> EFFECT_PARAMETERS =
      List.of(Parameter.KIND, Parameter.LOSS, Parameter.DOWNTIME, Parameter.PEERS);
  private static final ValueType POSITIVE = ValueType.createInteger(1, Integer.MAX_VALUE);

  /** The nodes that exist in every scenario of the profile. */
  private final long existingNodes;

  StepReader(long nodeCount) {
    existingNodes = (1L << nodeCount) - 1;
  }

  /** Reads {@code action}, {@code action: value} or {@code action: {parameter: value}}. */
  Step readStep(YamlValue element) {
    if (!element.isMapping()) {
      return Step.create(
          findAction(
              new YamlValue(
                  element.fileName(),
                  element.line(),
                  YamlValue.normalizeKey(element.getText()),
                  element.node())));
    }
    List<YamlValue> entries = element.getEntries("");
    if (entries.size() != 1) {
      throw element.createError("expected one action in a step, but found " + entries.size());
    }
    YamlValue entry = entries.get(0);
    Step step = Step.create(findAction(entry));
    List<Parameter> parameters = step.action().getParameters();
    if (parameters.isEmpty()) {
      throw entry.createError("takes no value; write '- " + entry.key() + "'");
    }
    if (entry.isMapping()) {
      for (YamlValue argument : entry.getEntries("")) {
        step = readArgument(step, parameters, argument, List.of());
      }
    } else {
      step = step.withArgument(parameters.get(0), readValue(entry, parameters.get(0).getType()));
    }
    if (step.action() == Action.CRASH
        && step.getArgument(Parameter.AT_CALL) == 0
        && (!step.getFaultEffect().kind().isCrash()
            || step.getArgument(Parameter.PHASE) != Phase.ANY)) {
      throw entry.createError("an I/O error, a slow call or a phase needs at_call");
    }
    if (step.action() == Action.CHANGE_VOTERS
        && (step.getArgument(Parameter.TO) == 0
            || (step.getArgument(Parameter.TO) & ~existingNodes) != 0)) {
      throw entry.createError("expected the names of the new voters");
    }
    return step;
  }

  Fault readFault(YamlValue element) {
    Map<String, YamlValue> address = new HashMap<>();
    Step effect = Step.create(Action.CRASH);
    for (YamlValue entry : element.getEntries("")) {
      if (ADDRESS_KEYS.contains(entry.key())) {
        address.put(entry.key(), entry);
      } else {
        effect = readArgument(effect, EFFECT_PARAMETERS, entry, ADDRESS_KEYS);
      }
    }
    Function<String, YamlValue> require =
        key ->
            Optional.ofNullable(address.get(key))
                .orElseThrow(() -> element.createError("missing key " + key));
    ToIntFunction<String> readPositive =
        key -> address.containsKey(key) ? (int) require.apply(key).getValue(POSITIVE) : 1;
    long node = readValue(require.apply("node"), Parameter.NODES.getType());
    if (Long.bitCount(node) != 1 || (node & existingNodes) == 0) {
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
            Long.numberOfTrailingZeros(node),
            readPositive.applyAsInt("incarnation"),
            Phase.values()[
                (int) require.apply("phase").getValue(ValueType.createEnum(Phase.values()))],
            role,
            CallKind.values()[
                (int) require.apply("call").getValue(ValueType.createEnum(CallKind.values()))],
            readPositive.applyAsInt("occurrence")),
        effect.getFaultEffect());
  }

  private Step readArgument(
      Step step, List<Parameter> parameters, YamlValue argument, List<String> otherKeys) {
    Parameter parameter =
        parameters.stream()
            .filter(candidate -> candidate.getKey().equals(argument.key()))
            .findFirst()
            .orElseThrow(
                () ->
                    argument.createUnknownKeyError(
                        Stream.concat(
                            otherKeys.stream(), parameters.stream().map(Parameter::getKey))));
    return step.withArgument(parameter, readValue(argument, parameter.getType()));
  }

  private long readValue(YamlValue value, ValueType type) {
    long result = value.getValue(type);
    long unknownNodes = result & ~(existingNodes | ValueType.Nodes.LEADER | ValueType.Nodes.ALL);
    if (type instanceof ValueType.Nodes && unknownNodes != 0) {
      throw value.createError(
          "no node "
              + NodeSet.formatNodes(unknownNodes)
              + "; cluster.voters and cluster.spares give "
              + NodeSet.formatNodes(existingNodes));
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
