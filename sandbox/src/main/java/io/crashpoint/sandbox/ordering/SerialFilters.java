package io.crashpoint.sandbox.ordering;

import io.crashpoint.sandbox.runtime.Replaces;
import io.crashpoint.sandbox.runtime.Sandbox;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.util.IdentityHashMap;
import java.util.concurrent.locks.AbstractOwnableSynchronizer;
import org.jspecify.annotations.Nullable;

/** Shows a deserialization filter the JDK's classes in place of their simulated copies. */
public final class SerialFilters {
  private static final String SANDBOX_PREFIX = "io.crashpoint.sandbox.";
  private static final String COPY_PREFIX = Sandbox.RELOCATION_PREFIX.replace('/', '.') + "java.";

  private record OriginalInfo(
      @Nullable Class<?> serialClass,
      long arrayLength,
      long depth,
      long references,
      long streamBytes)
      implements ObjectInputFilter.FilterInfo {}

  private SerialFilters() {}

  @Replaces(ObjectInputStream.class)
  public static void setObjectInputFilter(
      ObjectInputStream input, @Nullable ObjectInputFilter filter) {
    input.setObjectInputFilter(
        filter == null
            ? null
            : info ->
                filter.checkInput(
                    new OriginalInfo(
                        findOriginal(info.serialClass()),
                        info.arrayLength(),
                        info.depth(),
                        info.references(),
                        info.streamBytes())));
  }

  /** Each class loader or incarnation may set the JVM's filter to the same pattern. */
  @Replaces(ObjectInputFilter.Config.class)
  public static synchronized void setSerialFilter(ObjectInputFilter filter) {
    // The text of a filter from createFilter is its pattern.
    ObjectInputFilter currentFilter = ObjectInputFilter.Config.getSerialFilter();
    if (currentFilter == null || !currentFilter.toString().equals(filter.toString())) {
      ObjectInputFilter.Config.setSerialFilter(filter);
    }
  }

  private static @Nullable Class<?> findOriginal(@Nullable Class<?> type) {
    if (type == SeededIdentityMap.class) {
      return IdentityHashMap.class;
    } else if (type != null && type.getName().startsWith(SANDBOX_PREFIX)) {
      // Every other serializable class of the sandbox extends the class that it replaces.
      return type.getSimpleName().equals("SimulatedOwnableSynchronizer")
          ? AbstractOwnableSynchronizer.class
          : type.getSuperclass();
    } else if (type == null || !type.getName().contains(COPY_PREFIX)) {
      return type;
    }
    try {
      return Class.forName(type.getName().replace(COPY_PREFIX, "java."), false, null);
    } catch (ClassNotFoundException absentFromRunningJdk) {
      return type;
    }
  }
}
