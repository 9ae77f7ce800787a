package io.crashpoint.ledger;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.smile.SmileGenerator;
import com.fasterxml.jackson.dataformat.smile.databind.SmileMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Encodes records, component by component, as one version byte and a Smile document. */
public final class Codec {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      SmileMapper.builder()
          .enable(SmileGenerator.Feature.CHECK_SHARED_STRING_VALUES)
          .disable(SmileGenerator.Feature.ENCODE_BINARY_AS_7BIT)
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .build();

  private Codec() {}

  public static byte[] encodeValue(Object value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(FORMAT_VERSION);
    try {
      MAPPER.writeValue(output, value);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return output.toByteArray();
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} do not encode a {@code type}. */
  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    if (bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "expected a " + type.getSimpleName() + " in format version " + FORMAT_VERSION);
    }
    try {
      return MAPPER.readValue(bytes, 1, bytes.length - 1, type);
    } catch (IOException exception) {
      throw new IllegalArgumentException(
          "malformed " + type.getSimpleName() + ": " + exception.getMessage(), exception);
    }
  }
}
