package io.crashpoint.ledger.message;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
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

  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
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

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(TaskOutcome.Completed.class),
    @JsonSubTypes.Type(TaskOutcome.Failed.class),
    @JsonSubTypes.Type(TaskOutcome.Late.class),
    @JsonSubTypes.Type(TaskOutcome.Conflict.class)
  })
  private interface OutcomeTypes {}

  private Codec() {}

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
        return MAPPER.readValue(
            new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1)), type);
      }
      return MAPPER.readValue(bytes, 1, bytes.length - 1, type);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "malformed " + type.getSimpleName() + ": " + exception.getMessage(), exception);
    }
  }
}
