package io.crashpoint.scenario.config;

import java.util.List;
import java.util.stream.Stream;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.nodes.CollectionNode;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;

/**
 * Rejects a number that YAML has split at its comma. Inside brackets or braces a comma separates
 * items, so {@code [16, 4,096]} has three.
 */
final class FlowNumberCheck {
  private FlowNumberCheck() {}

  /** Checks the direct children of {@code collection}. */
  static void checkCollection(YamlValue collection) {
    boolean mapping = collection.isMapping();
    List<Node> items = listItems(collection.node());
    String ambiguousText = null;
    for (int index = 1; index < items.size(); index++) {
      if (items.get(index - 1) instanceof ScalarNode left
          && items.get(index) instanceof ScalarNode right
          && left.isPlain()
          && right.isPlain()
          && left.getEndMark().getIndex() + 1 == right.getStartMark().getIndex()) {
        String text = left.getValue() + "," + right.getValue();
        if (text.matches(mapping ? "-?[0-9]+,[0-9].*" : "-?[0-9]+,0[0-9].*")) {
          throw createError(collection, text);
        }
        if (text.matches("-?[1-9][0-9]{0,2},[0-9]{3}([^0-9].*)?")) {
          ambiguousText = text;
        } else if (!mapping) {
          // This comma cannot separate thousands, so the author writes lists without spaces.
          return;
        }
      }
    }
    if (ambiguousText != null) {
      throw createError(collection, ambiguousText);
    }
  }

  private static List<Node> listItems(Node node) {
    if (!(node instanceof CollectionNode<?> collection)
        || collection.getFlowStyle() != DumperOptions.FlowStyle.FLOW) {
      return List.of();
    }
    if (node instanceof MappingNode mapping) {
      return mapping.getValue().stream()
          .flatMap(tuple -> Stream.of(tuple.getKeyNode(), tuple.getValueNode()))
          .toList();
    }
    return ((SequenceNode) node).getValue();
  }

  private static ConfigException createError(YamlValue collection, String text) {
    return collection.createError(
        "'%s' is ambiguous, because a comma inside brackets or braces separates items; write one number without a comma, or two items as '%s'"
            .formatted(text, text.replace(",", ", ")));
  }
}
