package io.crashpoint.ledger.message;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileFactory;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import io.crashpoint.task.TaskOutcome;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.InflaterInputStream;

/**
 * Encodes records, component by component, as one version byte and a Smile document. Version 2, in
 * which migrated campaigns hold their results, is compressed.
 */
public final class Codec {
  private static final int PLAIN_VERSION = 1;
  private static final int COMPRESSED_VERSION = 2;

  /** A token of one byte can become an object. A merge of 25,000 findings has about 2,000,000. */
  private static final long MAX_REQUEST_TOKEN_COUNT = 5_000_000;

  private static final ObjectMapper MAPPER = createMapper(StreamReadConstraints.defaults());
  private static final ObjectMapper REQUEST_MAPPER =
      createMapper(StreamReadConstraints.builder().maxTokenCount(MAX_REQUEST_TOKEN_COUNT).build());

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(TaskOutcome.Completed.class),
    @JsonSubTypes.Type(TaskOutcome.Failed.class),
    @JsonSubTypes.Type(TaskOutcome.Late.class),
    @JsonSubTypes.Type(TaskOutcome.Conflict.class)
  })
  private interface OutcomeTypes {}

  private Codec() {}

  private static ObjectMapper createMapper(StreamReadConstraints constraints) {
    return SmileMapper.builder(SmileFactory.builder().streamReadConstraints(constraints).build())
        .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
        .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
        // A message may hold an unpaired surrogate.
        .enable(SmileGenerator.Feature.LENIENT_UTF_ENCODING)
        .visibility(PropertyAccessor.GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
        .visibility(PropertyAccessor.FIELD, Visibility.ANY)
        .addModule(new JavaTimeModule())
        .addMixIn(TaskOutcome.class, OutcomeTypes.class)
        .build();
  }

  public static byte[] encodeValue(Object value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(PLAIN_VERSION);
    try {
      MAPPER.writeValue(output, value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} do not encode a {@code type}. */
  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    return decodeValue(MAPPER, bytes, type);
  }

  /**
   * Like {@link #decodeValue(byte[], Class)}, but refuses {@code bytes} that expand without a
   * bound.
   */
  public static <T> T decodeRequest(byte[] bytes, Class<T> type) {
    if (bytes.length > 0 && bytes[0] == COMPRESSED_VERSION) {
      throw new IllegalArgumentException(
          "expected a "
              + type.getSimpleName()
              + " in format version "
              + PLAIN_VERSION
              + ", which is not compressed");
    }
    return decodeValue(REQUEST_MAPPER, bytes, type);
  }

  private static <T> T decodeValue(ObjectMapper mapper, byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || (bytes[0] != PLAIN_VERSION && bytes[0] != COMPRESSED_VERSION)) {
      throw new IllegalArgumentException(
          "expected a "
              + type.getSimpleName()
              + " in format version "
              + PLAIN_VERSION
              + " or "
              + COMPRESSED_VERSION);
    }
    try {
      if (bytes[0] == COMPRESSED_VERSION) {
        return mapper.readValue(
            new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1)), type);
      }
      return mapper.readValue(bytes, 1, bytes.length - 1, type);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "malformed " + type.getSimpleName() + ": " + exception.getMessage(), exception);
    }
  }
}
