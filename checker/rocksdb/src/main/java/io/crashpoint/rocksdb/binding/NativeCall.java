package io.crashpoint.rocksdb.binding;

import io.crashpoint.rocksdb.engine.ColumnFamily;
import io.crashpoint.rocksdb.engine.Database;
import io.crashpoint.rocksdb.engine.EngineHost;
import io.crashpoint.rocksdb.engine.TableWriter;
import io.crashpoint.rocksdb.engine.Transaction;
import io.crashpoint.rocksdb.engine.UnsupportedFeatureException;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of one call. Overloads and releases pass the same handles in different orders, so a
 * handle is found by the type of its object.
 */
record NativeCall(
    EngineHost host, HandleTable handles, Class<?> owner, Signature signature, Object[] arguments) {

  <T> T getArgument(int index, Class<T> type) {
    return type.cast(arguments[index < 0 ? arguments.length + index : index]);
  }

  /** A negative {@code index} counts from the end, as in every getter of an argument. */
  long getLong(int index) {
    return getArgument(index, Number.class).longValue();
  }

  boolean getBoolean(int index) {
    return getArgument(index, Boolean.class);
  }

  Path getPath(int index) {
    return host.resolvePath(getArgument(index, String.class));
  }

  /** Returns a string argument as JNI passes it, in modified UTF-8. */
  byte[] getStringBytes(int index) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new DataOutputStream(bytes).writeUTF(getArgument(index, String.class));
    return Arrays.copyOfRange(bytes.toByteArray(), Short.BYTES, bytes.size());
  }

  /** Returns the object of the handle in argument {@code index}. */
  <T> T getObject(int index, Class<T> type) {
    return resolveHandle(getLong(index), type);
  }

  <T> T resolveHandle(long handle, Class<T> type) {
    return type.cast(handles.getObject(handle));
  }

  /** Returns the first object of {@code type}. Every long argument must be a handle or 0. */
  <T> @Nullable T findObject(Class<T> type) {
    for (Object argument : arguments) {
      if (argument instanceof Long handle
          && handle != 0
          && type.isInstance(handles.getObject(handle))) {
        return resolveHandle(handle, type);
      }
    }
    return null;
  }

  /** Returns the objects of the handles among the arguments, and throws if one is closed. */
  List<Object> resolveHandles() {
    List<Object> objects = new ArrayList<>();
    for (Object argument : arguments) {
      if (argument instanceof Long value && handles.isHandle(value)) {
        objects.add(handles.getObject(value));
      }
    }
    return objects;
  }

  /** Returns the database of the receiver, which is a database or a transaction. */
  Database getDatabase() {
    return getDatabase(0);
  }

  Database getDatabase(int index) {
    Object receiver = getObject(index, Object.class);
    Database database =
        receiver instanceof Transaction transaction
            ? transaction.getDatabase()
            : receiver instanceof TransactionalDatabase wrapper
                ? wrapper.database()
                : (Database) receiver;
    database.requireOpen();
    return database;
  }

  /** Returns the column family among the arguments, or else the default one. */
  ColumnFamily getFamily() {
    ColumnFamily family = findObject(ColumnFamily.class);
    return family != null ? family : getDatabase().getDefaultFamily();
  }

  /** Returns the first options among the arguments, or else the defaults of {@code kind}. */
  OptionValues getOptions(String kind) {
    OptionValues options = findObject(OptionValues.class);
    return options != null ? options : new OptionValues(kind);
  }

  /** Returns a copy of the bytes of the range with {@code rangeIndex}. */
  byte[] getBytes(int rangeIndex) {
    ByteBuffer range = sliceRange(rangeIndex);
    byte[] bytes = new byte[range.remaining()];
    range.get(bytes);
    return bytes;
  }

  /**
   * Fills a range with as much of {@code value} as fits. Returns its whole length, or -1 for null.
   */
  int putBytes(int rangeIndex, byte @Nullable [] value) {
    if (value == null) {
      return -1;
    }
    ByteBuffer range = sliceRange(rangeIndex);
    range.put(value, 0, Math.min(value.length, range.remaining()));
    return value.length;
  }

  long registerObject(Object object) {
    return handles.registerObject(object);
  }

  /** Frees the receiver. */
  void disposeObject() throws IOException {
    Object object = handles.removeObject(getLong(0));
    if (object instanceof TableWriter writer) {
      writer.close();
    } else if (object instanceof Transaction transaction) {
      transaction.closeTransaction();
    }
  }

  /** Returns the class of rocksdbjni with {@code simpleName}. */
  Class<?> loadClass(String simpleName) {
    try {
      return owner.getClassLoader().loadClass(NativeMethodRewriter.PACKAGE_PREFIX + simpleName);
    } catch (ClassNotFoundException exception) {
      throw new UnsupportedFeatureException("a rocksdbjni without the class " + simpleName);
    }
  }

  /**
   * Calls a constructor of rocksdbjni, as its native code does. Later releases append parameters,
   * so it is the longest one that takes a prefix of {@code values}.
   */
  Object createJavaObject(String simpleName, Object... values) {
    Constructor<?> constructor =
        Stream.of(loadClass(simpleName).getDeclaredConstructors())
            .filter(candidate -> isApplicable(candidate, values))
            .max(Comparator.comparingInt(Constructor::getParameterCount))
            .orElseThrow(() -> new UnsupportedFeatureException("this release of " + simpleName));
    try {
      constructor.setAccessible(true);
      return constructor.newInstance(Arrays.copyOf(values, constructor.getParameterCount()));
    } catch (InvocationTargetException exception) {
      // The constructor is the target's code, in which its node may be killed.
      throw exception.getCause() instanceof Error error ? error : new AssertionError(exception);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot construct " + simpleName, exception);
    }
  }

  /** Only the native library has the version. Release 9 made the native methods static. */
  boolean isBeforeRelease9() {
    return Stream.of(loadClass("RocksDB").getDeclaredMethods())
        .anyMatch(
            method ->
                method.getName().equals("write0") && !Modifier.isStatic(method.getModifiers()));
  }

  private static boolean isApplicable(Constructor<?> constructor, Object[] values) {
    List<Class<?>> types =
        MethodType.methodType(void.class, constructor.getParameterTypes()).wrap().parameterList();
    return types.size() <= values.length
        && IntStream.range(0, types.size())
            .allMatch(index -> types.get(index).isInstance(values[index]));
  }

  private ByteBuffer sliceRange(int rangeIndex) {
    Signature.Range range = signature.ranges().get(rangeIndex);
    int index = range.firstIndex();
    ByteBuffer whole =
        arguments[index] instanceof ByteBuffer buffer
            ? buffer.duplicate().clear()
            : ByteBuffer.wrap((byte[]) arguments[index]);
    return switch (range.intCount()) {
      case 0 -> whole;
      case 1 -> whole.slice(0, (int) getLong(index + 1));
      default -> whole.slice((int) getLong(index + 1), (int) getLong(index + 2));
    };
  }
}
