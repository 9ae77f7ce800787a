package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** A boolean or an enum: one of a fixed list of values, each with its JSON form. */
record ChoiceType(List<?> values, List<JsonNode> forms) implements ValueType {
  static final ChoiceType BOOLEAN =
      new ChoiceType(List.of(false, true), List.of(BooleanNode.FALSE, BooleanNode.TRUE));

  static ChoiceType createNamed(List<?> values, Function<Object, String> naming) {
    return new ChoiceType(
        values,
        values.stream()
            .<JsonNode>map(value -> TextNode.valueOf(naming.apply(value).toLowerCase(Locale.ROOT)))
            .toList());
  }

  @Override
  public JsonNode writeJson(Object value) {
    return forms.get(values.indexOf(value));
  }

  @Override
  public Object readJson(JsonNode json) {
    int index = forms.indexOf(json);
    if (index < 0 && json.isTextual()) {
      index = forms.indexOf(TextNode.valueOf(json.textValue().toLowerCase(Locale.ROOT)));
    }
    if (index < 0) {
      ValueType.requireJson(false, "one of " + forms, json);
    }
    return values.get(index);
  }

  @Override
  public void writeBinary(Object value, ByteArrayOutputStream output) {
    ValueType.writeVarint(values.indexOf(value), output);
  }

  @Override
  public Object readBinary(ByteBuffer input) {
    return values.get(ValueType.readCount(input, values.size() - 1));
  }

  @Override
  public ObjectNode createSchema() {
    ObjectNode schema = JsonNodeFactory.instance.objectNode();
    schema.putArray("enum").addAll(forms);
    return schema;
  }
}
