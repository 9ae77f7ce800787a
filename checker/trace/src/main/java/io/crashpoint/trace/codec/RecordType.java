package io.crashpoint.trace.codec;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.lang.reflect.Constructor;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record: an object with snake-case keys in JSON, its components in order in binary. */
final class RecordType implements ValueType {
  private final List<RecordField> fields;
  private final Constructor<?> constructor;

  RecordType(Class<?> type) {
    fields = Arrays.stream(type.getRecordComponents()).map(RecordField::describeComponent).toList();
    try {
      constructor =
          type.getConstructor(
              fields.stream()
                  .map(field -> field.accessor().getReturnType())
                  .toArray(Class<?>[]::new));
    } catch (NoSuchMethodException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public ObjectNode writeJson(Object record) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    for (RecordField field : fields) {
      Object value = field.getValue(record);
      if (value != null) {
        json.set(field.name(), field.type().writeJson(value));
      }
    }
    return json;
  }

  /** Removes the fields from {@code json} as it reads them, so that an unknown key remains. */
  @Override
  public Object readJson(JsonNode json) {
    ValueType.requireJson(json.isObject(), "an object", json);
    @Nullable Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      RecordField field = fields.get(index);
      if (field.optional() && !json.hasNonNull(field.name())) {
        ((ObjectNode) json).remove(field.name());
        values[index] = field.absentValue();
      } else {
        values[index] = takeField(json, field.name(), field.type());
      }
    }
    if (!json.isEmpty()) {
      throw new IllegalArgumentException("unknown key '" + json.fieldNames().next() + "'");
    }
    return createRecord(values);
  }

  /** Reads and removes the required field {@code name} of the object {@code json}. */
  static Object takeField(JsonNode json, String name, ValueType type) {
    JsonNode value = ((ObjectNode) json).remove(name);
    try {
      return type.readJson(value == null ? JsonNodeFactory.instance.missingNode() : value);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException(name + ": " + exception.getMessage(), exception);
    }
  }

  @Override
  public void writeBinary(Object record, ByteArrayOutputStream output) {
    for (RecordField field : fields) {
      Object value = field.getValue(record);
      if (field.optional()) {
        ChoiceType.BOOLEAN.writeBinary(value != null, output);
      }
      if (value != null) {
        field.type().writeBinary(value, output);
      }
    }
  }

  @Override
  public Object readBinary(ByteBuffer input) {
    @Nullable Object[] values = new Object[fields.size()];
    for (int index = 0; index < values.length; index++) {
      RecordField field = fields.get(index);
      boolean present = !field.optional() || (Boolean) ChoiceType.BOOLEAN.readBinary(input);
      values[index] = present ? field.type().readBinary(input) : field.absentValue();
    }
    return createRecord(values);
  }

  private Object createRecord(@Nullable Object[] values) {
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException(exception);
    }
  }

  @Override
  public ObjectNode createSchema() {
    ObjectNode schema = ValueType.createSchema("object").put("additionalProperties", false);
    ArrayNode required = schema.putArray("required");
    ObjectNode properties = schema.putObject("properties");
    for (RecordField field : fields) {
      if (field.optional()) {
        properties
            .putObject(field.name())
            .putArray("anyOf")
            .add(field.type().createSchema())
            .add(ValueType.createSchema("null"));
      } else {
        required.add(field.name());
        properties.set(field.name(), field.type().createSchema());
      }
    }
    return schema;
  }
}
