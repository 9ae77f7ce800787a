package io.crashpoint.scenario.config;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.disk.CallKind;
import io.crashpoint.scenario.setting.ClusterSettings;
import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.Quantity;
import io.crashpoint.scenario.setting.Setting;
import io.crashpoint.scenario.setting.Settings;
import io.crashpoint.scenario.setting.ValueType;
import io.crashpoint.scenario.step.Action;
import io.crashpoint.scenario.step.Phase;
import java.io.IOException;
import java.util.stream.Collectors;

/** Builds the JSON Schema of the configuration format from the enums that define it. */
final class ConfigSchema {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String SKELETON =
      """
      {
        "$schema": "https://json-schema.org/draft/2020-12/schema",
        "title": "Crashpoint campaign, scenario or finding",
        "description": "The canonical spelling. Crashpoint also accepts any letter case, and checks the ranges of sizes and durations.",
        "$ref": "#/$defs/profile",
        "unevaluatedProperties": false,
        "properties": {
          "version": {"const": 1},
          "target": {"type": "string"},
          "finding": {"type": "object"},
          "end_of_finding": {"const": true},
          "profiles": {"type": "array", "minItems": 1, "items": {"$ref": "#/$defs/profile", "unevaluatedProperties": false}},
          "include": {"$ref": "#/$defs/paths"},
          "saved_findings": {"$ref": "#/$defs/paths"},
          "bugs": {"type": "string", "minLength": 1},
          "muted": {"type": "array", "items": {
            "type": "object", "additionalProperties": false, "required": ["reason", "until"],
            "oneOf": [{"required": ["id"]}, {"required": ["signature"]}],
            "properties": {"id": {"type": "string"}, "signature": {"type": "string", "minLength": 1}, "reason": {"type": "string", "minLength": 1}, "until": {"type": "string", "format": "date"}}}},
          "require": {"type": "object", "additionalProperties": false, "properties": {
            "canary": {"type": "string"},
            "full_size": {"$ref": "#/$defs/minimum"},
            "repeated_runs": {"type": "integer", "minimum": 0},
            "situations": {"$ref": "#/$defs/situations"},
            "supported_situations": {"$ref": "#/$defs/situations"},
            "workload_situations": {"type": ["string", "array", "object"], "items": {"type": "string"}, "additionalProperties": {"$ref": "#/$defs/minimum"}}}}
        },
        "$defs": {
          "paths": {"type": ["string", "array"], "items": {"type": "string"}},
          "minimum": {"type": ["integer", "string"], "minimum": 0, "pattern": "^[0-9.]+ ?%$"},
          "situations": {"anyOf": [
            {"$ref": "#/$defs/situation"},
            {"type": "array", "items": {"$ref": "#/$defs/situation"}},
            {"type": "object", "propertyNames": {"$ref": "#/$defs/situation"}, "additionalProperties": {"$ref": "#/$defs/minimum"}}]},
          "situation": {"enum": ["all"]},
          "step": {"anyOf": [{"enum": []}, {"type": "object", "minProperties": 1, "maxProperties": 1, "additionalProperties": false}]},
          "fault": {"type": "object", "additionalProperties": false, "required": ["node", "phase", "role", "call"], "properties": {
            "node": {"type": "string"}, "role": {"type": "string"}, "optional": {"type": "boolean"},
            "incarnation": {"type": "integer", "minimum": 1}, "occurrence": {"type": "integer", "minimum": 1}}},
          "profile": {"type": "object", "properties": {
            "name": {"type": "string"},
            "weight": {"type": "integer", "minimum": 1},
            "scripted_steps": {"type": "integer", "minimum": 0},
            "scenario_seed": {"type": "integer"},
            "masks": {"type": "array", "items": {"type": "string"}},
            "library": {"type": "object"},
            "addressed_faults": {"type": "array", "items": {"$ref": "#/$defs/fault"}},
            "steps": {"type": "array", "items": {"anyOf": [{"$ref": "#/$defs/step"}, {"type": "array", "items": {"$ref": "#/$defs/step"}}]}}}}
        }
      }
      """;

  private ConfigSchema() {}

  static String formatSchema() throws IOException {
    ObjectNode schema = (ObjectNode) JSON.readTree(SKELETON);
    for (Option<?> option : Option.listOptions()) {
      putProperty(
          schema,
          option.getKey(),
          describeType(option.getType()).put("description", option.getDescription()));
    }
    for (Setting<?> setting : Settings.listSettings()) {
      ObjectNode choices = describeType(setting.getType());
      if (setting != ClusterSettings.FULL_SIZE) {
        choices =
            combineTypes(
                choices,
                JSON.createObjectNode()
                    .put("type", "array")
                    .put("minItems", 1)
                    .set("items", choices));
      }
      putProperty(
          schema.withObject("/$defs/profile"),
          setting.getKey(),
          choices.put("description", setting.getDescription()));
    }
    for (CoverageGoal goal : CoverageGoal.values()) {
      schema.withArray("/$defs/situation/enum").add(ValueType.formatName(goal));
    }
    for (Action action : Action.values()) {
      schema.withArray("/$defs/step/anyOf/0/enum").add(action.getKey());
      if (!action.getParameters().isEmpty()) {
        ObjectNode arguments = createMapping();
        action
            .getParameters()
            .forEach(
                parameter ->
                    putProperty(arguments, parameter.key(), describeType(parameter.type())));
        if (StepReader.acceptsGroupKey(action)) {
          putProperty(arguments, StepReader.STEP_GROUP.key(), describeType(Groups.TYPE));
        }
        putProperty(
            schema.withObject("/$defs/step/anyOf/1"),
            action.getKey(),
            combineTypes(describeType(action.getParameters().get(0).type()), arguments)
                .put("description", action.getDescription()));
      }
    }
    ObjectNode fault = schema.withObject("/$defs/fault");
    putProperty(fault, "phase", describeType(ValueType.createEnum(Phase.values())));
    putProperty(fault, "call", describeType(ValueType.createEnum(CallKind.values())));
    StepReader.EFFECT_PARAMETERS.forEach(
        parameter -> putProperty(fault, parameter.key(), describeType(parameter.type())));
    return schema.toPrettyString() + "\n";
  }

  private static void putProperty(ObjectNode parent, String dottedKey, ObjectNode property) {
    String[] path = dottedKey.split("\\.", 2);
    ObjectNode properties = parent.withObjectProperty("properties");
    if (path.length == 1) {
      properties.set(dottedKey, property);
    } else {
      properties.putIfAbsent(path[0], createMapping());
      putProperty(properties.withObjectProperty(path[0]), path[1], property);
    }
  }

  private static ObjectNode describeType(ValueType<?> type) {
    ObjectNode node = JSON.createObjectNode();
    if (type.equals(ValueType.BOOLEAN)) {
      node.put("type", "boolean");
    } else if (type instanceof ValueType.Names<?> names) {
      names.names().forEach(node.putArray("enum")::add);
    } else if (type instanceof Quantity<?> quantity && quantity.units().get(0).suffix().isEmpty()) {
      long factor = quantity.units().get(0).factor();
      node.put("type", factor == 1 ? "integer" : "number")
          .put("minimum", quantity.minimum() / factor)
          .put("maximum", quantity.maximum() / factor);
    } else if (type instanceof Quantity<?> quantity) {
      node.putArray("type").add("integer").add("string");
      node.put("title", type.describe());
      node.put(
          "pattern",
          quantity.units().stream()
              .map(Quantity.Unit::suffix)
              .collect(Collectors.joining("|", "^[0-9_.]+ ?(", ")$")));
    } else if (type.equals(ValueType.NODES)) {
      node.putArray("type").add("string").add("array");
    } else if (type.equals(Groups.TYPE)) {
      node.putArray("type").add("integer").add("string").add("array");
    } else {
      node.put("type", "string");
    }
    return node;
  }

  private static ObjectNode combineTypes(ObjectNode first, ObjectNode second) {
    ObjectNode node = JSON.createObjectNode();
    node.putArray("anyOf").add(first).add(second);
    return node;
  }

  private static ObjectNode createMapping() {
    return JSON.createObjectNode().put("type", "object").put("additionalProperties", false);
  }
}
