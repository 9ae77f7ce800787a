package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** A string; UTF-8 after its length in binary. */
record TextType() implements ValueType {
  @Override
  public JsonNode writeJson(Object value) {
    return TextNode.valueOf((String) value);
  }

  @Override
  public Object readJson(JsonNode json) {
    ValueType.requireJson(json.isTextual(), "a string", json);
    return json.textValue();
  }

  @Override
  public void writeBinary(Object value, ByteArrayOutputStream output) {
    byte[] bytes = ((String) value).getBytes(StandardCharsets.UTF_8);
    ValueType.writeVarint(bytes.length, output);
    output.writeBytes(bytes);
  }

  @Override
  public Object readBinary(ByteBuffer input) {
    byte[] bytes = new byte[ValueType.readLength(input)];
    input.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  @Override
  public ObjectNode createSchema() {
    return ValueType.createSchema("string");
  }
}
