package io.crashpoint.scenario.config;

import io.crashpoint.scenario.seed.SeedToken;
import io.crashpoint.scenario.setting.Nodes;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.CallAddress;
import io.crashpoint.scenario.step.Fault;
import io.crashpoint.scenario.step.Parameter;
import io.crashpoint.scenario.step.Scenario;
import io.crashpoint.scenario.step.Script;
import io.crashpoint.scenario.step.Step;
import io.crashpoint.trace.NodeSet;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Writes a scenario as a self-contained configuration file. */
public final class ScenarioWriter {
  private ScenarioWriter() {}

  /**
   * Returns a file that reproduces {@code scenario} on {@code target}; {@code finding} may be
   * empty.
   */
  public static String formatScenario(
      String target, Scenario scenario, SortedMap<String, String> finding) {
    StringBuilder text = new StringBuilder("version: " + CampaignConfig.FORMAT_VERSION + "\n");
    text.append(Option.SIMULATION_VERSION.getKey() + ": " + SeedToken.VERSION + "\n");
    appendSection(text, "finding", finding, ScenarioWriter::quoteText);
    text.append("target: ")
        .append(quoteText(target))
        .append("\nscenario_seed: ")
        .append(scenario.seed())
        .append('\n');
    Map<String, Map<String, String>> sections = new LinkedHashMap<>();
    for (Setting<?> setting : Settings.listSettings()) {
      if (!setting.isGeneratorInput()) {
        String[] path = setting.getKey().split("\\.", 2);
        sections
            .computeIfAbsent(path[0], section -> new LinkedHashMap<>())
            .put(path[1], scenario.settings().formatValue(setting));
      }
    }
    sections.forEach(
        (name, values) ->
            text.append(name).append(": ").append(formatMapping(values)).append('\n'));
    appendSection(text, "library", scenario.library(), ScenarioWriter::quoteText);
    // Without the key, all steps of a configuration are a strict script, and none of a finding.
    Script script = scenario.script();
    if (finding.isEmpty() ? !script.strict() : script.stepCount() > 0) {
      text.append("scripted_steps: ").append(script.stepCount()).append('\n');
    }
    if (!scenario.masks().isEmpty()) {
      text.append("masks: ").append(scenario.masks()).append('\n');
    }
    text.append("steps:\n");
    scenario.steps().forEach(step -> text.append("  - ").append(step.format()).append('\n'));
    if (!scenario.faults().isEmpty()) {
      text.append("addressed_faults:\n");
      List<Fault> optionalFaults = new ArrayList<>(script.optionalFaults());
      for (Fault fault : scenario.faults()) {
        text.append("  - ").append(formatFault(fault, optionalFaults.remove(fault))).append('\n');
      }
    }
    if (!finding.isEmpty()) {
      text.append(ConfigReader.END_KEY).append(": true\n");
    }
    return text.toString();
  }

  /** Returns {@code fault} as a YAML mapping on one line. */
  public static String formatFault(Fault fault) {
    return formatFault(fault, /* optional= */ false);
  }

  private static String formatFault(Fault fault, boolean optional) {
    CallAddress address = fault.address();
    Map<String, String> fields = new LinkedHashMap<>();
    fields.put("node", NodeSet.formatNode(address.node()));
    fields.put("incarnation", String.valueOf(address.incarnation()));
    fields.put("phase", ValueType.formatName(address.phase()));
    fields.put("role", quoteText(address.role()));
    fields.put("call", ValueType.formatName(address.call()));
    fields.put("occurrence", String.valueOf(address.occurrence()));
    Step effect = Step.Crash.createImmediate(Nodes.NONE, fault.effect());
    for (Parameter<?> parameter : StepReader.EFFECT_PARAMETERS) {
      if (parameter.equals(Parameter.KIND) || !Action.CRASH.hasDefault(effect, parameter)) {
        fields.put(parameter.key(), Action.CRASH.formatArgument(effect, parameter));
      }
    }
    if (optional) {
      fields.put(Parameter.OPTIONAL.key(), "true");
    }
    return formatMapping(fields);
  }

  private static String formatMapping(Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry -> entry.getKey() + ": " + entry.getValue())
        .collect(Collectors.joining(", ", "{", "}"));
  }

  private static void appendSection(
      StringBuilder text,
      String name,
      Map<String, String> values,
      UnaryOperator<String> formatter) {
    if (!values.isEmpty()) {
      text.append(name).append(":\n");
      values.forEach(
          (key, value) ->
              text.append("  ")
                  .append(key)
                  .append(": ")
                  .append(formatter.apply(value))
                  .append('\n'));
    }
  }

  /** Escapes all but printable ASCII, because YAML forbids or folds several other characters. */
  private static String quoteText(String text) {
    if (text.matches("[A-Za-z0-9][A-Za-z0-9_.-]*")) {
      return text;
    }
    StringBuilder quoted = new StringBuilder("\"");
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character < ' ' || character > '~' || character == '"' || character == '\\') {
        quoted.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        quoted.append(character);
      }
    }
    return quoted.append('"').toString();
  }
}
