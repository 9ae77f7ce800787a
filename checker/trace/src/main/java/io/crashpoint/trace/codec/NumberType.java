package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.crashpoint.trace.NodeSet;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** The fields that are integers in Java. They differ in their range and their JSON form. */
enum NumberType implements ValueType {
  /** An id, an offset or a length: any 64-bit integer. */
  INTEGER(Long.MIN_VALUE, Long.MAX_VALUE),
  /** An index, a term or a sequence number. The limit leaves room for arithmetic. */
  COUNTER(0, 1L << 62),
  INCARNATION(1, Integer.MAX_VALUE),
  /** Hexadecimal text, because many JSON tools round integers above 2^53. */
  HASH(Long.MIN_VALUE, Long.MAX_VALUE) {
    @Override
    public JsonNode writeJson(Object value) {
      return TextNode.valueOf(Long.toHexString((Long) value));
    }

    @Override
    public Object readJson(JsonNode json) {
      String text = json.asText();
      ValueType.requireJson(
          json.isTextual() && !text.isEmpty() && text.length() <= 16,
          "1 to 16 hexadecimal digits in a string",
          json);
      return HexFormat.fromHexDigitsToLong(text);
    }

    @Override
    public ObjectNode createSchema() {
      return ValueType.createSchema("string").put("pattern", "^[0-9a-fA-F]{1,16}$");
    }
  },
  NODE(0, NodeSet.MAX_NODE_COUNT - 1) {
    @Override
    public JsonNode writeJson(Object value) {
      return TextNode.valueOf(NodeSet.formatNode((Integer) value));
    }

    @Override
    public Object readJson(JsonNode json) {
      ValueType.requireJson(json.isTextual(), "a node name from \"A\" to \"Z\"", json);
      return NodeSet.parseNode(json.textValue());
    }

    @Override
    public Object readBinary(ByteBuffer input) {
      return ValueType.readCount(input, NodeSet.MAX_NODE_COUNT - 1);
    }

    @Override
    public ObjectNode createSchema() {
      return ValueType.createSchema("string").put("pattern", "^[A-Za-z]$");
    }
  },
  NODE_SET(0, (1L << NodeSet.MAX_NODE_COUNT) - 1) {
    @Override
    public JsonNode writeJson(Object value) {
      ArrayNode names = JsonNodeFactory.instance.arrayNode();
      Arrays.stream(NodeSet.toArray((Long) value)).forEach(node -> names.add(NODE.writeJson(node)));
      return names;
    }

    @Override
    public Object readJson(JsonNode json) {
      ValueType.requireJson(json.isArray(), "an array of node names", json);
      long nodes = 0;
      for (JsonNode name : json) {
        nodes |= NodeSet.createSingleton((Integer) NODE.readJson(name));
      }
      return nodes;
    }

    @Override
    public ObjectNode createSchema() {
      return ValueType.createSchema("array").set("items", NODE.createSchema());
    }
  };

  private final long minimum;
  private final long maximum;

  NumberType(long minimum, long maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
  }

  @Override
  public JsonNode writeJson(Object value) {
    return LongNode.valueOf(((Number) value).longValue());
  }

  @Override
  public Object readJson(JsonNode json) {
    // JSON Schema counts 1.0 as an integer. A double is exact only below 2^53.
    boolean exact =
        json.isIntegralNumber()
            ? json.canConvertToLong()
            : json.canConvertToExactIntegral() && Math.abs(json.doubleValue()) < 0x1p53;
    ValueType.requireJson(exact, "a 64-bit integer", json);
    return requireRange(json.longValue(), minimum, maximum);
  }

  @Override
  public void writeBinary(Object value, ByteArrayOutputStream output) {
    ValueType.writeVarint(((Number) value).longValue(), output);
  }

  @Override
  public Object readBinary(ByteBuffer input) {
    return requireRange(ValueType.readVarint(input), minimum, maximum);
  }

  @Override
  public ObjectNode createSchema() {
    return ValueType.createSchema("integer").put("minimum", minimum).put("maximum", maximum);
  }

  static long requireRange(long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "expected an integer from " + minimum + " to " + maximum + ", found " + value);
    }
    return value;
  }
}
