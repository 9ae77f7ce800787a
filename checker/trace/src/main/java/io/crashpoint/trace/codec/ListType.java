package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** A list; its elements after their count in binary. */
record ListType(ValueType elementType) implements ValueType {
  @Override
  public JsonNode writeJson(Object value) {
    return JsonNodeFactory.instance
        .arrayNode()
        .addAll(((List<?>) value).stream().map(elementType::writeJson).toList());
  }

  @Override
  public Object readJson(JsonNode json) {
    ValueType.requireJson(json.isArray(), "an array", json);
    return json.valueStream().map(elementType::readJson).toList();
  }

  @Override
  public void writeBinary(Object value, ByteArrayOutputStream output) {
    List<?> elements = (List<?>) value;
    ValueType.writeVarint(elements.size(), output);
    elements.forEach(element -> elementType.writeBinary(element, output));
  }

  @Override
  public Object readBinary(ByteBuffer input) {
    int count = ValueType.readLength(input);
    return IntStream.range(0, count).mapToObj(index -> elementType.readBinary(input)).toList();
  }

  @Override
  public ObjectNode createSchema() {
    return ValueType.createSchema("array").set("items", elementType.createSchema());
  }
}
