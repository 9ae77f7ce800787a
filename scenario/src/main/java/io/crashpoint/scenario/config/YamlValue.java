package io.crashpoint.scenario.config;

import io.crashpoint.scenario.step.ValueType;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.composer.Composer;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/** A YAML node under {@code key}, whose errors name the file and the line of the key. */
record YamlValue(String fileName, int line, String key, Node node) {
  private static final int MAX_NESTING = 12;
  private static final String MERGE_KEY = "<<";

  static YamlValue parseDocument(String fileName, String text) {
    LoaderOptions options = new LoaderOptions();
    options.setNestingDepthLimit(MAX_NESTING);
    try {
      Node root =
          new Composer(new ParserImpl(new StreamReader(text), options), new Resolver(), options)
              .getSingleNode();
      if (root == null) {
        throw new ConfigException(fileName + ": the file is empty");
      }
      return new YamlValue(fileName, 1, "", root);
    } catch (MarkedYAMLException exception) {
      Mark mark = exception.getProblemMark();
      String context = exception.getContext() == null ? "" : " " + exception.getContext();
      throw new ConfigException(
          fileName
              + ":"
              + (mark == null ? 1 : mark.getLine() + 1)
              + ": invalid YAML"
              + context
              + ": "
              + exception.getProblem());
    } catch (YAMLException exception) {
      throw new ConfigException(fileName + ": invalid YAML: " + exception.getMessage());
    }
  }

  ConfigException createError(String problem) {
    return new ConfigException(
        fileName + ":" + line + ": " + (key.isEmpty() ? "" : key + ": ") + problem);
  }

  ConfigException createUnknownKeyError(Stream<String> knownKeys) {
    return createError(
        "unknown key; expected one of " + knownKeys.distinct().collect(Collectors.joining(", ")));
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  /**
   * Returns the entries of a mapping; each key is {@code keyPrefix} plus its own name in lower case
   * with underscores.
   */
  List<YamlValue> getEntries(String keyPrefix) {
    return List.copyOf(
        collectEntries(keyPrefix, Collections.newSetFromMap(new IdentityHashMap<>())).values());
  }

  /** Own keys precede merged ones, and an earlier merged mapping precedes a later one. */
  private Map<String, YamlValue> collectEntries(String keyPrefix, Set<Node> visited) {
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping of keys to values");
    }
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    if (!visited.add(node)) {
      return entries;
    }
    for (NodeTuple tuple : mapping.getValue()) {
      int keyLine = tuple.getKeyNode().getStartMark().getLine() + 1;
      String name =
          normalizeKey(new YamlValue(fileName, keyLine, key, tuple.getKeyNode()).getText());
      YamlValue entry = new YamlValue(fileName, keyLine, keyPrefix + name, tuple.getValueNode());
      if (entries.put(name, entry) != null) {
        throw entry.createError("duplicate key");
      }
    }
    YamlValue merge = entries.remove(MERGE_KEY);
    if (merge != null) {
      for (YamlValue source : merge.getElements()) {
        source.collectEntries(keyPrefix, visited).forEach(entries::putIfAbsent);
      }
    }
    return entries;
  }

  static String normalizeKey(String name) {
    return name.strip().toLowerCase(Locale.ROOT).replace('-', '_');
  }

  /** Returns the elements of a list, or this value alone if it is not a list. */
  List<YamlValue> getElements() {
    if (!(node instanceof SequenceNode sequence)) {
      return List.of(this);
    }
    return sequence.getValue().stream()
        .map(element -> new YamlValue(fileName, element.getStartMark().getLine() + 1, key, element))
        .toList();
  }

  String getText() {
    if (!(node instanceof ScalarNode scalar)) {
      throw createError("expected a single value");
    }
    return scalar.getValue().strip();
  }

  String getNonEmptyText() {
    if (getText().isEmpty()) {
      throw createError("expected a value");
    }
    return getText();
  }

  /** Returns the value as {@code type}; a set of nodes may be written as a list. */
  <T> T getValue(ValueType<T> type) {
    String text =
        type.equals(ValueType.NODES)
            ? getElements().stream().map(YamlValue::getText).collect(Collectors.joining(","))
            : getText();
    try {
      return type.parse(text);
    } catch (IllegalArgumentException exception) {
      throw createError(String.valueOf(exception.getMessage()));
    }
  }

  /** Returns one value, or the values of a nonempty list. */
  <T> List<T> getChoices(Function<YamlValue, T> reader) {
    List<T> choices = getElements().stream().map(reader).toList();
    if (choices.isEmpty()) {
      throw createError("expected at least one value");
    }
    return choices;
  }
}
