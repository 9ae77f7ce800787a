package io.crashpoint.sandbox.memory;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells where the memory of a direct buffer lies and who frees it, which no public method does. */
public final class DirectMemory {
  private static final ClassValue<Optional<FieldReader>> PARENTS = createReaders("att", "bb");
  private static final ClassValue<Optional<FieldReader>> CLEANERS = createReaders("cleaner");
  private static final ClassValue<Optional<FieldReader>> ADDRESSES = createReaders("address");

  private DirectMemory() {}

  private static ClassValue<Optional<FieldReader>> createReaders(String... fieldNames) {
    return new ClassValue<>() {
      @Override
      protected Optional<FieldReader> computeValue(Class<?> type) {
        return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
            .flatMap(owner -> Stream.of(owner.getDeclaredFields()))
            .filter(field -> Set.of(fieldNames).contains(field.getName()))
            .findFirst()
            .flatMap(FieldReader::createReader);
      }
    };
  }

  private static @Nullable Object readField(
      ClassValue<Optional<FieldReader>> readers, Buffer buffer) {
    return readers.get(buffer.getClass()).map(reader -> reader.readValue(buffer)).orElse(null);
  }

  /** Returns whether {@code buffer} is no view, and the garbage collector frees its memory. */
  public static boolean hasCleaner(Buffer buffer) {
    return readField(CLEANERS, buffer) != null;
  }

  /**
   * Returns the byte buffer of which {@code view} is a slice, a duplicate or a typed view, or null.
   */
  public static @Nullable ByteBuffer findParent(Buffer view) {
    return readField(PARENTS, view) instanceof Buffer parent
        ? parent instanceof ByteBuffer bytes ? bytes : findParent(parent)
        : null;
  }

  public static long getAddress(Buffer buffer) {
    return (Long) Objects.requireNonNull(readField(ADDRESSES, buffer));
  }
}
