package io.crashpoint.scenario.config;

import io.crashpoint.scenario.setting.Groups;
import io.crashpoint.scenario.setting.ValueType;
import java.util.Collections;
import java.util.HashMap;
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
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.parser.ParserImpl;
import org.yaml.snakeyaml.reader.StreamReader;
import org.yaml.snakeyaml.resolver.Resolver;

/** A YAML node under {@code key}, whose errors name the file and the line of the key. */
record YamlValue(String fileName, int line, String key, Node node) {
  private static final int MAX_NESTING = 12;
  private static final long MAX_EXPANDED_NODE_COUNT = 2_000_000;
  private static final String MERGE_KEY = "<<";

  static YamlValue parseDocument(String fileName, String text) {
    LoaderOptions options = new LoaderOptions();
    options.setNestingDepthLimit(MAX_NESTING);
    options.setMaxAliasesForCollections(Integer.MAX_VALUE);
    try {
      Node root =
          new Composer(new ParserImpl(new StreamReader(text), options), new Resolver(), options)
              .getSingleNode();
      if (root == null) {
        throw new ConfigException(fileName + ": the file is empty");
      }
      if (countNodes(root, new IdentityHashMap<>()) > MAX_EXPANDED_NODE_COUNT) {
        throw new ConfigException(
            fileName + ": its aliases expand to more than " + MAX_EXPANDED_NODE_COUNT + " values");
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

  /**
   * Refuses this document if its {@code profileCount} profiles expand {@code inherited} too far.
   */
  void checkInheritedSize(List<YamlValue> inherited, int profileCount) {
    IdentityHashMap<Node, Long> countsByNode = new IdentityHashMap<>();
    long count = inherited.stream().mapToLong(value -> countNodes(value.node, countsByNode)).sum();
    if (count * profileCount > MAX_EXPANDED_NODE_COUNT) {
      throw createError(
          "its %s profiles inherit more than %s values in all"
              .formatted(profileCount, MAX_EXPANDED_NODE_COUNT));
    }
  }

  /** Returns the size of {@code node} with its aliases expanded, saturated just above the limit. */
  private static long countNodes(Node node, IdentityHashMap<Node, Long> countsByNode) {
    Long knownCount = countsByNode.putIfAbsent(node, 1L);
    if (knownCount != null) {
      return knownCount;
    }
    long count = 1;
    if (node instanceof SequenceNode sequence) {
      for (Node element : sequence.getValue()) {
        count += countNodes(element, countsByNode);
      }
    } else if (node instanceof MappingNode mapping) {
      for (NodeTuple tuple : mapping.getValue()) {
        count +=
            countNodes(tuple.getKeyNode(), countsByNode)
                + countNodes(tuple.getValueNode(), countsByNode);
      }
    }
    count = Math.min(count, MAX_EXPANDED_NODE_COUNT + 1);
    countsByNode.put(node, count);
    return count;
  }

  ConfigException createError(String problem) {
    return new ConfigException(
        fileName + ":" + line + ": " + (key.isEmpty() ? "" : key + ": ") + problem);
  }

  ConfigException createUnknownKeyError(Stream<String> knownKeys) {
    return createError(
        "unknown key; expected one of " + knownKeys.distinct().collect(Collectors.joining(", ")));
  }

  /** Returns whether the value is empty, {@code null} or {@code ~}, without quotes. */
  boolean isNull() {
    return node.getTag().equals(Tag.NULL);
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  /**
   * Returns the entries of a mapping; each key is {@code keyPrefix} plus its own name in lower case
   * with underscores. A null value has no entries.
   */
  List<YamlValue> getEntries(String keyPrefix) {
    return List.copyOf(
        collectEntries(keyPrefix, Collections.newSetFromMap(new IdentityHashMap<>())).values());
  }

  /** Returns the entries of a mapping by their keys, each of which must be among {@code keys}. */
  Map<String, YamlValue> getFields(List<String> keys) {
    Map<String, YamlValue> fields = new HashMap<>();
    for (YamlValue field : getEntries("")) {
      if (!keys.contains(field.key())) {
        throw field.createUnknownKeyError(keys.stream());
      }
      fields.put(field.key(), field);
    }
    return fields;
  }

  /** Own keys precede merged ones, and an earlier merged mapping precedes a later one. */
  private Map<String, YamlValue> collectEntries(String keyPrefix, Set<Node> visited) {
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    if (isNull() || !visited.add(node)) {
      return entries;
    }
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping of keys to values");
    }
    FlowNumberCheck.checkCollection(this);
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

  /** Returns the elements of a list, none for a null value, and otherwise this value alone. */
  List<YamlValue> getElements() {
    if (!(node instanceof SequenceNode sequence)) {
      return isNull() ? List.of() : List.of(this);
    }
    FlowNumberCheck.checkCollection(this);
    return sequence.getValue().stream()
        .map(element -> new YamlValue(fileName, element.getStartMark().getLine() + 1, key, element))
        .toList();
  }

  /** Like {@link #getElements}, but replaces each nested list with its elements. */
  List<YamlValue> flattenElements() {
    return isNull() ? List.of() : flattenElements(0).toList();
  }

  private Stream<YamlValue> flattenElements(int depth) {
    if (depth > MAX_NESTING) {
      throw createError("lists are nested more than " + MAX_NESTING + " levels deep");
    }
    return node instanceof SequenceNode
        ? getElements().stream().flatMap(element -> element.flattenElements(depth + 1))
        : Stream.of(this);
  }

  String getText() {
    if (!(node instanceof ScalarNode scalar)) {
      throw createError("expected a single value");
    }
    return scalar.getValue().strip();
  }

  String getNonEmptyText() {
    if (isNull() || getText().isEmpty()) {
      throw createError("expected a value");
    }
    return getText();
  }

  /** Returns the value as {@code type}; a set of nodes or groups may be written as a list. */
  <T> T getValue(ValueType<T> type) {
    String text =
        type.equals(ValueType.NODES) || type.equals(Groups.TYPE)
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
    List<T> choices = (isNull() ? List.of(this) : getElements()).stream().map(reader).toList();
    if (choices.isEmpty()) {
      throw createError("expected at least one value");
    }
    return choices;
  }
}
