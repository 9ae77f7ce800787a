package io.crashpoint.trace.codec;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.async.ByteArrayFeeder;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.crashpoint.trace.Event;
import io.crashpoint.trace.NodeSet;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One JSON object a line: the record's position, its type and the event's fields. */
final class JsonLineCodec implements LineCodec {
  /** The tree of a line takes up to about half of this, and is refused before it fills the heap. */
  private static final int HEAP_BYTES_PER_TOKEN = 128;

  static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxTokenCount(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_TOKEN)
                          .build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  @Override
  public byte[] encodeLine(TraceRecord record) throws IOException {
    Event event = record.event();
    ObjectNode json =
        MAPPER
            .createObjectNode()
            .put("node", NodeSet.formatNode(record.node()))
            .put("incarnation", record.incarnation())
            .put("sequence", record.sequence());
    if (record.step() != TraceRecord.NO_STEP) {
      json.put("step", record.step());
    }
    json.set("type", EventTypes.TAG.writeJson(event.getClass()));
    return MAPPER.writeValueAsBytes(
        json.setAll(EventTypes.getType(event.getClass()).writeJson(event)));
  }

  @Override
  public @Nullable TraceRecord decodeLine(byte[] line) throws IOException {
    JsonNode json;
    try {
      json = MAPPER.readTree(line);
    } catch (StreamConstraintsException exception) {
      throw new IllegalArgumentException(
          "the line exceeds a limit of the JSON parser, of which the token count rises with -Xmx: "
              + exception.getOriginalMessage(),
          exception);
    } catch (JsonProcessingException | CharConversionException exception) {
      String reason =
          exception instanceof JsonProcessingException invalid
              ? invalid.getOriginalMessage()
              : exception.getMessage();
      throw new IllegalArgumentException("invalid JSON: " + reason, exception);
    }
    if (json.isMissingNode()) {
      return null;
    }
    ValueType.requireJson(json.isObject(), "an object", json);
    ((ObjectNode) json).remove("timestamp");
    return new TraceRecord(
        (Integer) RecordType.takeField(json, "node", NumberType.NODE),
        ((Long) RecordType.takeField(json, "incarnation", NumberType.INCARNATION)).intValue(),
        (Long) RecordType.takeField(json, "sequence", NumberType.COUNTER),
        json.has("step")
            ? (Long) RecordType.takeField(json, "step", NumberType.COUNTER)
            : TraceRecord.NO_STEP,
        (Event)
            EventTypes.getType(RecordType.takeField(json, "type", EventTypes.TAG)).readJson(json));
  }

  /** A power loss may leave zero bytes after the part that reached the disk. */
  @Override
  public boolean isCutLine(byte[] line) throws IOException {
    int length = line.length;
    while (length > 0 && (line[length - 1] == 0 || line[length - 1] == '\r')) {
      length--;
    }
    try (JsonParser parser = MAPPER.createNonBlockingByteArrayParser()) {
      ((ByteArrayFeeder) parser.getNonBlockingInputFeeder()).feedInput(line, 0, length);
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return length == 0;
      }
      while (parser.nextToken() != JsonToken.NOT_AVAILABLE) {
        if (parser.getParsingContext().inRoot()) {
          return parser.currentLocation().getByteOffset() == length
              && length < line.length
              && line[length] == 0;
        }
      }
      return true;
    } catch (JsonProcessingException exception) {
      return false;
    }
  }

  /** Returns the JSON Schema of a line, with that of the manifest under {@code $defs}. */
  static ObjectNode createSchema() {
    ObjectNode schema =
        MAPPER
            .createObjectNode()
            .put("$schema", "https://json-schema.org/draft/2020-12/schema")
            .put(
                "title", "One line of a Crashpoint trace, version " + TraceManifest.LATEST_VERSION);
    ArrayNode variants = schema.putArray("oneOf");
    for (Class<?> eventClass : EventTypes.CLASSES) {
      ObjectNode variant = EventTypes.getType(eventClass).createSchema();
      ObjectNode properties = variant.withObjectProperty("properties");
      properties.putObject("type").set("const", EventTypes.TAG.writeJson(eventClass));
      List.of("node", "incarnation", "sequence", "step", "timestamp")
          .forEach(name -> properties.put(name, true));
      variants.add(variant);
    }
    schema.putArray("required").add("node").add("incarnation").add("sequence").add("type");
    ObjectNode position = schema.putObject("properties");
    position.set("node", NumberType.NODE.createSchema());
    position.set("incarnation", NumberType.INCARNATION.createSchema());
    position.set("sequence", NumberType.COUNTER.createSchema());
    position.set("step", NumberType.COUNTER.createSchema());
    ObjectNode manifest = TraceManifest.TYPE.createSchema();
    manifest.withArrayProperty("required").add("version");
    manifest
        .withObjectProperty("properties")
        .putObject("version")
        .putArray("enum")
        .add(TraceManifest.VERSION)
        .add(2)
        .add(3)
        .add(TraceManifest.LATEST_VERSION);
    schema.putObject("$defs").set("manifest", manifest);
    return schema;
  }
}
